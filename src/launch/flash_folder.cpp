#include "launch/flash_folder.h"

#include <algorithm>

#include "base/text.h"
#include "launch/mounts.h"
#include "launch/spill_files.h"
#include "launch/turn.h"
#include "node/daemon.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

tl::unexpected<Error> FlashIsNotThere(const std::string& folder) {
  return Fail(Code::kSystem, "{} is not there", Quoted(folder));
}

class AbsentFlash final : public io::Directory {
 public:
  explicit AbsentFlash(std::string path) : path_(std::move(path)) {}

  Result<std::vector<File>> List() override { return Refuse(); }
  Status Write(const std::string& /*name*/, ByteView /*contents*/) override { return Refuse(); }
  Status Append(const std::string& /*name*/, ByteView /*more*/) override { return Refuse(); }
  Status Sync(const std::string& /*name*/) override { return Refuse(); }
  Status Read(const std::string& /*name*/, std::uint64_t /*offset*/, ByteSpan /*into*/) override {
    return Refuse();
  }
  Status Remove(const std::string& /*name*/) override { return Refuse(); }
  Result<std::uint64_t> FreeBytes() override { return Refuse(); }

 private:
  [[nodiscard]] tl::unexpected<Error> Refuse() const { return FlashIsNotThere(path_); }

  std::string path_;
};

Status MergeFlash(const DataFolder& from, const DataFolder& into) {
  const auto turn = TakeTurn(from.path, 10s);
  if (!turn) return Fail(turn.error());
  return MoveSpillFiles(from.path, into.path).and_then([&] { return from.Remove(); });
}

}  // namespace

Status GatherFlash(NodeRecord& record, const fs::path& place, Unreleased unreleased) {
  const DataFolder last{record.flash_folder};
  const bool waits = unreleased == Unreleased::kRefuse;
  if (waits && last.path.parent_path() == place && record.AwaitsFlashDevice()) return {};
  const std::vector<DataFolder> found = record.FindFlash(place);
  std::set<std::string>& missing = record.missing_flash;
  // Beside the record it cannot be unmounted.
  if (!last.path.empty() && last.path.parent_path() != record.home) missing.insert(last.path);
  std::erase_if(missing, [&](const fs::path& path) {
    const auto is_it = [&](const DataFolder& data) {
      return data.path.filename() == path.filename();
    };
    return !waits || std::ranges::any_of(found, is_it);
  });

  // The fewest files move.
  const auto best = std::ranges::max_element(found, {}, [&](const DataFolder& data) {
    return std::tuple(data.path.parent_path() == place, CountSpillFiles(data.path),
                      data.path == last.path);
  });
  const bool in_place = best != found.end() && best->path.parent_path() == place;
  const DataFolder home{in_place ? best->path : record.NameNewFlash(place)};
  record.flash_folder = home.path;
  Status gathered = CreateFolders(place).and_then([&] { return CreatePrivateFolder(home.path); });
  record.TakeOverFlash(home);
  record.flash_mount = MountPointOf(home.path);
  record.flash_root = MountRootOf(home.path);
  for (const DataFolder& other : found) {
    if (gathered && other.path != home.path) gathered = MergeFlash(other, home);
  }
  return gathered;
}

Result<std::unique_ptr<GuardedDirectory>> OpenFlashFolder(const NodeRecord& record) {
  const DataFolder folder{record.flash_folder};
  // A write creates a deleted folder again, which must not happen beneath a mount point.
  const auto guard = [folder, mount = record.flash_mount,
                      root = record.flash_root](const std::string& /*name*/) -> Status {
    if (folder.Exists() || !LacksItsDevice(folder.path, mount, root)) return {};
    return FlashIsNotThere(folder.path);
  };
  auto opened = record.FindsItsFlash() ? node::Daemon::OpenFlash(folder.path)
                                       : std::make_unique<AbsentFlash>(folder.path);
  if (!opened) return Fail(opened.error());
  return std::make_unique<GuardedDirectory>(std::move(*opened), guard);
}

}  // namespace sluice::launch
