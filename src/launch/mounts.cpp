#include "launch/mounts.h"

#include <fcntl.h>

#include <algorithm>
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
  return found || !path.has_relative_path() ? MountIdOf(found) : MountIdOf(path.parent_path());
}

}  // namespace

std::string MountPointOf(const fs::path& path) { return MountPointsById()[MountIdOf(path)]; }

bool IsMounted(const std::string& mount_point) {
  const auto points = MountPointsById();
  return mount_point.empty() || std::ranges::count(std::views::values(points), mount_point) > 0;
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
