#include "launch/leftovers.h"

#include <unistd.h>

#include <algorithm>
#include <set>

#include "base/text.h"
#include "io/ownership.h"
#include "launch/machine.h"
#include "launch/turn.h"
#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

void AddOnce(std::vector<DataFolder>& folders, const DataFolder& folder) {
  if (std::ranges::count(folders, folder) == 0) folders.push_back(folder);
}

}  // namespace

bool Leftover::InUse() const {
  // A running node has its flash folder's turn, and the lock in its memory folder.
  // Release 0.1.0 has only the second, so its memory is looked for even if only flash was listed.
  std::vector<DataFolder> folders = DataFolder::FindIn(kSharedMemory);
  std::erase_if(folders, [&](const DataFolder& folder) { return folder.cluster_id != cluster_id; });
  folders.insert(folders.end(), data.begin(), data.end());
  return std::ranges::any_of(folders, [](const DataFolder& folder) {
    return NodeFolder(folder.path).IsClaimed() || !ShareTurn(folder.path);
  });
}

std::uint64_t Leftover::BytesUsed() const {
  std::uint64_t bytes = 0;
  for (const DataFolder& folder : data) bytes += folder.BytesUsed();
  return bytes;
}

node::Holdings Leftover::Inspect() const {
  node::Holdings holdings;
  for (const DataFolder& folder : data) holdings.Add(node::Holdings::In(folder.path));
  for (const NodeFolder& node : nodes) holdings.Add(node.InspectLedger());
  return holdings;
}

fs::path Leftover::ClusterFolder() const {
  const auto record = nodes.empty() ? NodeRecord{} : nodes.front().Read().value_or(NodeRecord{});
  return record.cluster_id.empty() ? fs::path() : nodes.front().ClusterFolder(record.id);
}

Status Leftover::Remove() const {
  const fs::path cluster_folder = ClusterFolder();
  for (const NodeFolder& node : nodes) {
    // A node that is starting just now has its own folder before it has its memory.
    const Status removed =
        node.Claim().and_then([&](const auto& /*lock*/) { return node.Remove(); });
    if (!removed) return removed;
  }
  const auto cluster = wire::ReadClusterFile(cluster_folder / kClusterFileName);
  if (!cluster_folder.empty() && cluster && cluster->credentials.cluster_id == cluster_id) {
    RemoveClusterFilesIfLast(cluster_folder);
  }
  return RemoveAll(data);
}

std::vector<Leftover> FindData(const std::vector<fs::path>& places) {
  std::vector<Leftover> found;
  for (const fs::path& place : std::set(places.begin(), places.end())) {
    for (const DataFolder& folder : DataFolder::FindIn(fs::absolute(place))) {
      auto cluster = std::ranges::find(found, folder.cluster_id, &Leftover::cluster_id);
      if (cluster == found.end()) cluster = found.insert(cluster, {folder.cluster_id});
      AddOnce(cluster->data, folder);
      const auto keeper = NodeFolder::KeeperOf(folder);
      if (!keeper || std::ranges::count(cluster->nodes, keeper->path(), &NodeFolder::path) > 0) {
        continue;
      }
      cluster->nodes.push_back(*keeper);
      for (const DataFolder& more : keeper->OwnData()) AddOnce(cluster->data, more);
    }
  }
  return found;
}

std::vector<Leftover> FindDataOf(const fs::path& cluster_folder, const fs::path& place) {
  const std::string origin = DataFolder::OriginOf(cluster_folder);
  std::vector<Leftover> found;
  for (const DataFolder& folder : DataFolder::FindIn(place)) {
    if (folder.origin != origin) continue;
    const auto keeper = NodeFolder::KeeperOf(folder);
    const auto is_ours = [&](const fs::path& path) { return DataFolder::OriginOf(path) == origin; };
    if (keeper && !is_ours(keeper->path()) && !is_ours(keeper->path().parent_path())) continue;
    auto cluster = std::ranges::find(found, folder.cluster_id, &Leftover::cluster_id);
    if (cluster == found.end()) cluster = found.insert(cluster, {folder.cluster_id});
    cluster->data.push_back(folder);
  }
  return found;
}

std::set<fs::path> PlacesInUse() {
  std::set<fs::path> places;
  for (const fs::path& process : EntriesStartingWith("/proc", "")) {
    const bool is_node = io::IsOwn(process) && wire::ReadText(process / "comm") == "sluice\n";
    if (!is_node) continue;
    for (const fs::path& descriptor : EntriesStartingWith(process / "fd", "")) {
      std::error_code closed;
      const auto data = DataFolder::At(fs::read_symlink(descriptor, closed).parent_path());
      if (data) places.insert(data->path.parent_path());
    }
  }
  return places;
}

std::string NameLeftovers(const fs::path& place, std::string_view own_id) {
  std::size_t clusters = 0;
  std::uint64_t bytes = 0;
  for (Leftover& leftover : FindData({place})) {
    if (leftover.cluster_id == own_id || leftover.InUse()) continue;
    std::erase_if(leftover.data, [&](const DataFolder& folder) {
      return folder.path.parent_path() != fs::absolute(place);
    });
    ++clusters;
    bytes += leftover.BytesUsed();
  }
  if (clusters == 0) return {};
  return fmt::format("{} of {} on {} is held by {} that no longer {}: see `sluice clean`",
                     FormatSize(bytes), Quoted(place.native()), HostName(),
                     clusters == 1 ? "a cluster" : fmt::format("{} clusters", clusters),
                     clusters == 1 ? "runs" : "run");
}

std::vector<std::string> RemoveClusterFilesIfLast(const fs::path& cluster_folder) {
  const fs::path cluster_file = cluster_folder / kClusterFileName;
  const auto cluster = wire::ReadOwnClusterFile(cluster_file);
  std::set<std::string> machines;
  bool needed = false;
  for (const NodeFolder& node : NodeFolder::FindAll(cluster_folder)) {
    const auto record = node.Read();
    if (record && cluster && record->cluster_id == cluster->credentials.cluster_id) {
      machines.insert(record->machine);
      needed |= !node.IsSpent();
    }
  }
  if ((cluster || IsLocalCluster(cluster_folder)) && !needed) {
    for (const fs::path& file :
         {cluster_file, wire::KeyFileFor(cluster_file), wire::FoundedFileFor(cluster_file),
          cluster_folder / kLocalFileName}) {
      wire::RemoveText(file);
    }
  }
  return {machines.begin(), machines.end()};
}

}  // namespace sluice::launch
