// Preloaded, it stops the process just before its next write to a file whose path has $PAUSE_IN,
// or before it deletes or moves one whose path has $PAUSE_AT, once the file `pause-PID` exists.
#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <string>
#include <tuple>

namespace {

void PauseIf(const char* variable, const std::string& path) {
  const char* const wanted = std::getenv(variable);  // NOLINT(*-mt-unsafe)
  if (wanted != nullptr && path.find(wanted) != std::string::npos &&
      unlink(("pause-" + std::to_string(getpid())).c_str()) == 0) {
    std::ignore = std::raise(SIGSTOP);
  }
}

}  // namespace

// NOLINTBEGIN(*-parameter-name)
extern "C" ssize_t pwrite(int file, const void* bytes, size_t count, off_t offset) {
  PauseIf("PAUSE_IN", std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file)));
  return syscall(SYS_pwrite64, file, bytes, count, offset);
}

extern "C" int remove(const char* path) noexcept {
  PauseIf("PAUSE_AT", path);
  if (unlink(path) == 0) return 0;
  return errno == EISDIR ? rmdir(path) : -1;
}

extern "C" int rename(const char* from, const char* to) noexcept {
  PauseIf("PAUSE_AT", from);
  return renameat(AT_FDCWD, from, AT_FDCWD, to);
}
// NOLINTEND(*-parameter-name)
