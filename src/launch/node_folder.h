// The small folder through which a node's process, its successors and `sluice down` find its data.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/striping.h"
#include "io/descriptor.h"
#include "wire/cluster_file.h"

namespace sluice::launch {

using wire::kClusterFileName;
inline constexpr const char* kLocalFileName = "local.json";  // What `sluice up` was asked for.
inline constexpr const char* kSharedMemory = "/dev/shm";

struct NodeRecord {
  NodeId id = 0;
  std::string machine;  // Where the process ran, whatever its failure domain is called.
  Address control;
  std::string run;  // With `founders`: the meeting in a shared folder that it came to, if any.
  std::uint32_t founders = 0;
  std::string cluster_id;  // Empty until the meeting has ended, as is the rest.
  std::uint64_t memory = 0;
  std::string memory_folder;
  std::string flash_folder;
  bool removed = false;
};

class NodeFolder {
 public:
  explicit NodeFolder(std::filesystem::path path) : path_(std::move(path)) {}
  [[nodiscard]] static NodeFolder In(const std::filesystem::path& cluster_folder, NodeId node);
  // Those in `cluster_folder`, or that folder itself if it is a node's.
  [[nodiscard]] static std::vector<NodeFolder> FindAll(const std::filesystem::path& cluster_folder);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path log_file() const { return path_ / "node.log"; }
  [[nodiscard]] std::filesystem::path crash_file() const { return path_ / "crash.log"; }

  [[nodiscard]] Status Create() const;
  // Makes this process the node's, until the result is closed. It must not call Pid: closing any
  // descriptor of a file drops a process's lock on it.
  [[nodiscard]] Result<io::Descriptor> Claim() const;
  // Who holds the lock, by the kernel's word. Unlike a pid on file, it cannot be a stranger.
  [[nodiscard]] std::optional<pid_t> Pid() const;

  // kUnavailable if no node has started here. Data folders inside this one move with it.
  [[nodiscard]] Result<NodeRecord> Read() const;
  [[nodiscard]] Status Write(const NodeRecord& record) const;
  [[nodiscard]] bool WasRemoved() const;
  // Changes that for a node that is not running. Does nothing if it never ran.
  [[nodiscard]] Status SetRemoved(bool removed) const;
  // False if the record says that the process and data are on another machine.
  [[nodiscard]] bool IsHere() const;

  // A name for the node's memory or flash folder that no other node or cluster has.
  [[nodiscard]] std::string DataFolderName(const NodeRecord& record, std::string_view kind) const;
  // Memory is named after the path that this folder had at first. If it has moved, this notes the
  // new path in the memory, which TakeDown of the old path then leaves alone.
  [[nodiscard]] Status SignMemoryIfMoved(const NodeRecord& record) const;
  [[nodiscard]] Status RemoveData() const;
  // Removes the data and the folder's own files, and the folder if that empties it.
  [[nodiscard]] Status Remove() const;

 private:
  std::filesystem::path path_;
};

// Whether `sluice up` made the cluster in this folder.
[[nodiscard]] bool IsLocalCluster(const std::filesystem::path& cluster_folder);

// Waits until no other process is starting or removing the cluster in `folder`, and keeps others
// waiting until the result is closed. Does nothing if the folder is missing or cannot be locked.
[[nodiscard]] io::Descriptor TakeTurn(const std::filesystem::path& folder);

// Each leaves alone a path that DataFolderName did not make.
[[nodiscard]] Status RemoveDataFolder(const std::filesystem::path& folder);
[[nodiscard]] Status RemoveDataFolders(const NodeRecord& record);

// Creates a folder for its owner only. If it exists, it must belong to this user.
[[nodiscard]] Status CreatePrivateFolder(const std::filesystem::path& path);
// Creates a folder and its parents as mkdir -p would.
[[nodiscard]] Status CreateFolders(const std::filesystem::path& path);

// For a node that the ledger has just removed, if it ran on this machine from a folder beside the
// cluster file. Gives its process a moment to exit, so that its id is free on return. One that was
// not running never heard, so its record is told instead, and its data is deleted if it was
// `drained`. After a mistaken `remove`, that data may be the last copy. Both are left undone while
// `up`, `add` or `down` has the turn.
void SeeOff(const std::filesystem::path& cluster_file, NodeId node, bool drained);

// Stops the nodes of `cluster_folder` that run on this machine and removes their data. The
// cluster's own files go with its last node. Returns the machines that still have nodes.
[[nodiscard]] Result<std::vector<std::string>> TakeDown(
    const std::filesystem::path& cluster_folder);

}  // namespace sluice::launch
