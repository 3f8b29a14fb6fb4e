// Preloaded, this makes a quota refuse all writes to the ledger's folders while the file
// $OVER_QUOTA exists. With $LATE, the write seems to succeed, and only that descriptor's sync or
// close tells: see "Dealing with error returns from close()" in
// https://man7.org/linux/man-pages/man2/close.2.html.
#include <dlfcn.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdlib>
#include <filesystem>
#include <string>

namespace {

std::array<std::atomic<bool>, 1 << 16> has_failed;

template <class Function>
Function* Next(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

bool IsRefused(int file) {
  if (::access(std::getenv("OVER_QUOTA"), F_OK) != 0) return false;
  std::error_code closed;
  const auto path = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(file), closed);
  return path.parent_path().filename() == "ledger";
}

int Ending(const char* call, int file) {
  const bool failed = file >= 0 && has_failed[file % has_failed.size()].exchange(false);
  const int result = Next<int(int)>(call)(file);
  if (failed) errno = EDQUOT;
  return failed ? -1 : result;
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" ssize_t write(int file, const void* data, size_t bytes) {
  if (!IsRefused(file)) return Next<ssize_t(int, const void*, size_t)>("write")(file, data, bytes);
  errno = EDQUOT;
  if (std::getenv("LATE") == nullptr) return -1;
  has_failed[file % has_failed.size()] = true;
  return static_cast<ssize_t>(bytes);
}

extern "C" int fsync(int file) { return Ending("fsync", file); }
extern "C" int fdatasync(int file) { return Ending("fdatasync", file); }
extern "C" int close(int file) { return Ending("close", file); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
