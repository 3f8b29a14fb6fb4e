// Telling this user's files from those that another user may have put in their place.
#pragma once

#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

namespace sluice::io {

// Whether the name exists and is this user's, as is whatever it links to.
[[nodiscard]] inline bool IsOwn(const std::filesystem::path& path) {
  struct stat name {};
  struct stat target {};
  return ::lstat(path.c_str(), &name) == 0 && name.st_uid == ::geteuid() &&
         ::stat(path.c_str(), &target) == 0 && target.st_uid == ::geteuid();
}

// Whether the name exists and is another user's.
[[nodiscard]] inline bool IsForeign(const std::filesystem::path& path) {
  struct stat name {};
  return ::lstat(path.c_str(), &name) == 0 && name.st_uid != ::geteuid();
}

}  // namespace sluice::io
