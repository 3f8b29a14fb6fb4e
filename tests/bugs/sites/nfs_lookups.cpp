// Preloaded, this makes fopen remember missing names beneath $NFS_FOLDER as an NFS client does. A
// name is looked up again only once the nearest folder that was there has been opened.
#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>

#include <cerrno>
#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <map>
#include <mutex>
#include <string>

namespace {

namespace fs = std::filesystem;

struct Cache {
  std::mutex mutex;
  std::map<fs::path, fs::path> missing;  // With the folder in which the lookup failed.
};

Cache& TheCache() {
  static Cache cache;
  return cache;
}

template <class Function>
Function* Next(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" FILE* fopen(const char* name, const char* mode) {
  const auto open = Next<FILE*(const char*, const char*)>("fopen");
  if (!std::string(name).starts_with(std::getenv("NFS_FOLDER"))) return open(name, mode);
  const std::scoped_lock lock(TheCache().mutex);
  if (!TheCache().missing.contains(name)) {
    FILE* const file = open(name, mode);
    if (file != nullptr || errno != ENOENT) return file;
    fs::path folder = fs::path(name).parent_path();
    while (!fs::exists(folder)) folder = folder.parent_path();
    TheCache().missing[name] = folder;
  }
  errno = ENOENT;
  return nullptr;
}

// Opening a folder checks it, and those on its path that were missing.
extern "C" DIR* fdopendir(int descriptor) {
  const fs::path opened = fs::read_symlink("/proc/self/fd/" + std::to_string(descriptor));
  const std::scoped_lock lock(TheCache().mutex);
  std::erase_if(TheCache().missing, [&](const auto& entry) {
    return opened.native().starts_with(entry.second.native()) &&
           entry.first.native().starts_with(opened.native());
  });
  return Next<DIR*(int)>("fdopendir")(descriptor);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
