#include "launch/mounts.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <map>
#include <ranges>
#include <sstream>

#include "base/basics.h"
#include "io/files.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

// The kernel writes a blank, a tab, a line end or a backslash as a backslash and 3 octal digits.
std::string WithoutOctalEscapes(std::string text) {
  constexpr int kOctal = 8;
  for (std::size_t at = text.find('\\'); at != std::string::npos; at = text.find('\\', at + 1)) {
    text.replace(at, 4, 1, static_cast<char>(std::stoi(text.substr(at + 1, 3), nullptr, kOctal)));
  }
  return text;
}

std::map<std::string, std::string> MountPointsById() {
  std::map<std::string, std::string> points;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::string id;
    std::string point;
    std::istringstream(line) >> id >> point >> point >> point >> point;
    points[id] = WithoutOctalEscapes(point);
  }
  return points;
}

std::string MountIdOf(const io::Descriptor& open) {
  std::ifstream facts(fmt::format("/proc/self/fdinfo/{}", open.get()));
  std::string word;
  while (facts >> word && word != "mnt_id:") {
  }
  facts >> word;
  return word;
}

io::Descriptor PointAt(const fs::path& path) {
  return io::Descriptor(::open(path.c_str(), O_PATH | O_CLOEXEC));
}

std::string MountIdOf(const fs::path& path) {
  const io::Descriptor found = PointAt(path);
  if (found || !path.has_relative_path()) return MountIdOf(found);
  std::error_code no_link;
  const fs::path target = errno == ENOENT ? fs::read_symlink(path, no_link) : fs::path();
  return MountIdOf(target.empty() ? path.parent_path() : path.parent_path() / target);
}

bool LiesBelow(const fs::path& inner, const fs::path& outer) {
  const auto [rest, unmatched] = std::ranges::mismatch(inner, outer);
  return unmatched == outer.end() && rest != inner.end();
}

}  // namespace

std::string MountPointOf(const fs::path& path) { return MountPointsById()[MountIdOf(path)]; }

bool LacksItsDevice(const fs::path& path, const std::string& mount_point) {
  const auto points = MountPointsById();
  return std::ranges::count(std::views::values(points), mount_point) == 0 &&
         LiesBelow(mount_point, MountPointOf(path));
}

bool IsCovered(const fs::path& path, const std::string& mount_point) {
  return !mount_point.empty() && LiesBelow(MountPointOf(path), mount_point);
}

bool ShareFileSystem(const fs::path& one, const fs::path& other) {
  struct stat first {};
  struct stat second {};
  return ::stat(one.c_str(), &first) == 0 && ::stat(other.c_str(), &second) == 0 &&
         first.st_dev == second.st_dev;
}

HeldFolder::HeldFolder(fs::path path) : path_(std::move(path)), folder_(PointAt(path_)) {}

bool HeldFolder::IsAtItsPath() const { return io::LeadsTo(path_, folder_); }

bool HeldFolder::WasDeleted() const { return io::WasDeleted(folder_); }

bool HeldFolder::PathHasChangedMounts() const {
  return MountPointOf(path_) != MountPointsById()[MountIdOf(folder_)];
}

bool HeldFolder::PathIsOnItsMount() const { return MountIdOf(path_) == MountIdOf(folder_); }

fs::path HeldFolder::Reach() const { return fmt::format("/proc/self/fd/{}/.", folder_.get()); }

}  // namespace sluice::launch
