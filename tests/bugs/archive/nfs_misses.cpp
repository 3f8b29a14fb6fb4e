// Preloaded, this makes a process remember missing names beneath $NFS_FOLDER as an NFS client does
// with its default options: for 30 s, unless it opens their folder or creates something in it.
// See "Directory entry caching" in https://man7.org/linux/man-pages/man5/nfs.5.html.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>

#include <cerrno>
#include <chrono>
#include <cstdarg>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <mutex>

namespace {

namespace fs = std::filesystem;
using Clock = std::chrono::steady_clock;

std::mutex mutex;
std::map<fs::path, Clock::time_point> missing_until;

void Revalidate(const fs::path& folder) {
  const std::scoped_lock lock(mutex);
  std::erase_if(missing_until, [&](const auto& entry) {
    return entry.first.native().starts_with((folder / "").lexically_normal().native());
  });
}

template <class Function>
Function* Next(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int open(const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  const auto real = Next<int(const char*, int, ...)>("open");
  const fs::path path = name;
  if (!path.native().starts_with(std::getenv("NFS_FOLDER"))) return real(name, flags, mode);
  if ((flags & (O_DIRECTORY | O_CREAT)) != 0) {
    Revalidate((flags & O_CREAT) != 0 ? path.parent_path() : path);
    return real(name, flags, mode);
  }
  const std::scoped_lock lock(mutex);
  if (Clock::now() >= missing_until[path]) {
    const int file = real(name, flags, mode);
    if (file >= 0 || errno != ENOENT) return file;
    missing_until[path] = Clock::now() + std::chrono::seconds(30);
  }
  errno = ENOENT;
  return -1;
}

extern "C" DIR* fdopendir(int descriptor) {
  Revalidate(fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor)));
  return Next<DIR*(int)>("fdopendir")(descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
