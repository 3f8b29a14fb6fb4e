#include "launch/mounts.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cctype>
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

struct Mount {
  std::string root;
  std::string point;
};

std::map<std::string, Mount> MountsById() {
  std::map<std::string, Mount> mounts;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    std::string id;
    std::string root;
    std::string point;
    std::istringstream(line) >> id >> root >> root >> root >> point;
    mounts[id] = {WithoutOctalEscapes(root), WithoutOctalEscapes(point)};
  }
  return mounts;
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

// Each job or pod may get a folder of its own, whose path differs from the last one's only by an
// id.
bool DifferByAnId(std::string one, std::string other) {
  if (one.size() == other.size()) return true;
  for (std::string* root : {&one, &other}) {
    std::erase_if(*root, [](unsigned char letter) { return std::isdigit(letter) != 0; });
  }
  return one == other;
}

// The volume /mnt/nvme/sluice has the root /sluice while its host has the device mounted, and
// otherwise that whole path.
bool MayLieBeneath(const std::string& root, const std::string& earlier_root) {
  return !earlier_root.empty() && root != "/" && !earlier_root.ends_with(root) &&
         (earlier_root == "/" || !DifferByAnId(root, earlier_root));
}

}  // namespace

std::string MountPointOf(const fs::path& path) { return MountsById()[MountIdOf(path)].point; }

std::string MountRootOf(const fs::path& path) { return MountsById()[MountIdOf(path)].root; }

bool LacksItsDevice(const fs::path& path, const std::string& mount_point, const std::string& root) {
  auto mounts = MountsById();
  const Mount now = mounts[MountIdOf(path)];
  if (mount_point.empty() || mount_point == "/") return false;
  if (now.point == mount_point) return MayLieBeneath(now.root, root);
  return std::ranges::count(std::views::values(mounts), mount_point, &Mount::point) == 0 &&
         LiesBelow(mount_point, now.point);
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
  return MountPointOf(path_) != MountsById()[MountIdOf(folder_)].point;
}

bool HeldFolder::PathIsOnItsMount() const { return MountIdOf(path_) == MountIdOf(folder_); }

fs::path HeldFolder::Reach() const { return fmt::format("/proc/self/fd/{}/.", folder_.get()); }

}  // namespace sluice::launch
