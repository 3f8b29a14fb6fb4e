// Telling a folder whose device is not mounted from one that is gone, and noticing that a path has
// come to lead elsewhere.
#pragma once

#include <filesystem>
#include <string>

#include "io/descriptor.h"

namespace sluice::launch {

// Where the file system is mounted on which `path` lies, or would be created.
[[nodiscard]] std::string MountPointOf(const std::filesystem::path& path);
// Which folder of that file system is mounted there.
[[nodiscard]] std::string MountRootOf(const std::filesystem::path& path);
// These two take the mount point that `path` once had, and are false if that is "", for unknown.
// Whether it now leads beneath that. Any device will do, there or where the path has been pointed
// since, because a new one may have replaced a broken one. A container's volume is always mounted,
// and only another `root` shows that its host lacks the device.
[[nodiscard]] bool LacksItsDevice(const std::filesystem::path& path, const std::string& mount_point,
                                  const std::string& root);
// Whether a device has been mounted over it since.
[[nodiscard]] bool IsCovered(const std::filesystem::path& path, const std::string& mount_point);

[[nodiscard]] bool ShareFileSystem(const std::filesystem::path& one,
                                   const std::filesystem::path& other);

// A folder that stays within reach when its path is covered, moved or unmounted.
class HeldFolder {
 public:
  explicit HeldFolder(std::filesystem::path path);

  [[nodiscard]] bool IsAtItsPath() const;
  [[nodiscard]] bool WasDeleted() const;
  // Whether the path now has another mount point, or this one's device has been unmounted.
  [[nodiscard]] bool PathHasChangedMounts() const;
  // False also if another file system covers it on the same mount point.
  [[nodiscard]] bool PathIsOnItsMount() const;
  // Leads to it wherever it is, within this process.
  [[nodiscard]] std::filesystem::path Reach() const;

 private:
  std::filesystem::path path_;
  io::Descriptor folder_;
};

}  // namespace sluice::launch
