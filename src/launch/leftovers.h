// What clusters that no longer run have left on this machine.
#pragma once

#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "launch/node_folder.h"

namespace sluice::launch {

// One cluster's data folders.
struct Leftover {
  std::string cluster_id;
  std::vector<DataFolder> data;
  std::vector<NodeFolder> nodes;  // Those that still record any of it.

  // Whether a node on this machine is running with any of it.
  [[nodiscard]] bool InUse() const;
  [[nodiscard]] std::uint64_t BytesUsed() const;
  [[nodiscard]] node::Holdings Inspect() const;
  // What `sluice down` would take for it, or empty if that is not known.
  [[nodiscard]] std::filesystem::path ClusterFolder() const;
  // Removes the nodes' folders too, and the cluster's files with the last of those.
  [[nodiscard]] Status Remove() const;
};

// This user's data folders in `places`, and whatever else their nodes record, in use or not.
[[nodiscard]] std::vector<Leftover> FindData(const std::vector<std::filesystem::path>& places);
// Those of them that were made for `cluster_folder`, and that no folder elsewhere has taken over.
[[nodiscard]] std::vector<Leftover> FindDataOf(const std::filesystem::path& cluster_folder,
                                               const std::filesystem::path& place);
// The places in which this user's running nodes have data folders.
[[nodiscard]] std::set<std::filesystem::path> PlacesInUse();

// A sentence on the memory that dead clusters hold in `place`, or nothing if they hold none. It
// leaves out the cluster `own_id`. A node must not call it once it has claimed its memory.
[[nodiscard]] std::string NameLeftovers(const std::filesystem::path& place,
                                        std::string_view own_id);

// The machines that have nodes of the cluster in this folder. If all are spent, its files go.
std::vector<std::string> RemoveClusterFilesIfLast(const std::filesystem::path& cluster_folder);

}  // namespace sluice::launch
