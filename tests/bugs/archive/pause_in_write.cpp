// Preloaded, it stops the process just before its next write to a file whose path has $PAUSE_IN,
// once the file `pause-PID` exists.
#include <sys/syscall.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <tuple>

// NOLINTNEXTLINE(*-parameter-name)
extern "C" ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  const std::string path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file));
  const char* const wanted = std::getenv("PAUSE_IN");  // NOLINT(*-mt-unsafe)
  if (wanted != nullptr && path.find(wanted) != std::string::npos &&
      std::filesystem::remove("pause-" + std::to_string(getpid()))) {
    std::ignore = std::raise(SIGSTOP);
  }
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}
