// A staging node, over whatever I/O it is given: the daemon's or the simulator's.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "consensus/host.h"
#include "io/directory.h"
#include "io/loop.h"
#include "io/pages.h"
#include "node/catalogs/catalog_limits.h"
#include "node/descriptor_shares.h"
#include "node/memory_shares.h"
#include "node/replication/past.h"
#include "node/replication/tree.h"
#include "node/upkeep/flash_history.h"
#include "node/upkeep/upkeep_limits.h"
#include "sluice/cluster_status.h"
#include "wire/cluster_file.h"

namespace sluice::core {
class Ledger;
}
namespace sluice::store {
class Store;
}

namespace sluice::node {

class StepHistory;

struct NodeConfig {
  NodeId id = 0;  // Any id past the founders' joins the running cluster.
  wire::ClusterFile cluster;
  std::string host;        // Nodes with the same one fail together.
  std::string rack{};      // Likewise, if any.
  std::uint64_t boot = 0;  // These two as in core::NodeInfo.
  std::vector<std::string> addresses{};
  // False if nothing could tell a later start that its state folder has replaced another.
  bool can_note_folder = true;
  Address control;  // as others reach them
  Address data;
  std::int64_t pid = 0;
  std::vector<std::string> data_dirs;
  std::uint64_t ledger_bytes = 0;
  bool lends_to_ledger = true;  // From the arena. Simulations say no, to fill a ledger soon.
  std::uint64_t flash_bytes = 0;
  std::uint64_t flash_bytes_per_s = 0;
  std::size_t threads_with_scratch = 1;  // Of the data threads.
  std::size_t log_slack_bytes = consensus::kLogSlackBytes;
  DescriptorShares descriptors{};
  TreeShape tree{};  // The same on every node.
  Past past{};
  std::string state_dir{};         // The path of NodeIo::disk, for messages.
  bool disk_is_absent = false;     // That folder is not mounted, so NodeIo::disk keeps nothing.
  std::string folder_in_memory{};  // As in wire::Report.
  // See StoreOptions for these two.
  std::uint64_t flash_mark = 0;
  bool some_flash_is_missing = false;
  bool some_memory_is_missing = false;  // Steps may need an arena that is out of its sight.
  FlashPast flash_past{};
  CatalogLimits catalogs{};
  UpkeepLimits upkeep{};
  std::vector<Card> cards{};
  Duration clock_offset{};  // The time since 1970 at which the loops' clock read 0.
};

// Why a node's paths do not lead to its folders, so that it protects nothing.
struct FolderTrouble {
  std::string cause{};  // Empty if they do.
  // No mount has changed, so its flash may have failed. That ends once no step counts on it.
  bool is_bad_flash = false;
  // It serves all that it holds, but its next process would not find its memory.
  bool is_only_memory = false;
};

// All of it outlives the node, and the loops have stopped before the node is destroyed.
struct NodeIo {
  io::Loop* control = nullptr;
  std::vector<io::Loop*> data;
  std::vector<io::Loop*> repair;
  std::vector<io::Loop*> arena_loops;  // See StoreOptions.
  io::Loop* flash_loop = nullptr;
  io::Loop* disk_loop = nullptr;
  ByteSpan arena;
  io::Pages* arena_pages = nullptr;
  io::Directory* log = nullptr;    // Buffered, beside the arena.
  io::Directory* disk = nullptr;   // Buffered, and outlives a reboot: for a copy of the ledger.
  io::Directory* flash = nullptr;  // Direct; null for none.
  std::function<std::uint64_t()> peak_rss_bytes;
  std::function<void()> before_log_is_read = [] {};
  // Called on the control loop once the node has been removed from the cluster, and may exit. Or
  // with the reason why it may not join.
  std::function<void(const std::optional<Error>& refusal)> on_removed;
  // Called on the disk's loop, to rewrite the spare contacts in the cluster file.
  std::function<void(const wire::SpareContacts&)> list_spares;
  // Called on the disk's loop, once the node has caught up with a leader, and again if the founding
  // changes: to record what Past is to say, and which foundings the ledger has gone on from.
  std::function<void(FoundingId, const GivenUpFoundings&)> on_founded;
  // Called on the disk's loop after that, with what Past::on_disk is to say: until the ledger
  // counts on this node's disk, if that has replaced another or the last such entry is of another
  // history.
  std::function<void(FoundingId, core::Landmark)> on_disk_counts;
  // Called on the disk's loop, once no step needs the flash that was missing at the start.
  std::function<void()> on_flash_given_up;
  std::function<void()> on_memory_given_up = [] {};  // Likewise.
  // Called on the control loop, with all that NodeConfig::flash_past is to name from now on.
  std::function<void(const FlashHistory&)> on_flash_history;
  std::function<FolderTrouble()> folder_trouble = [] { return FolderTrouble(); };
};

class Node {
 public:
  // Takes back what an earlier process stored. Call it before the loops run.
  [[nodiscard]] static Result<std::unique_ptr<Node>> Start(const NodeConfig& config, NodeIo io);
  virtual ~Node() = default;

  // Each takes a freshly accepted connection, on the loop that it belongs to.
  virtual void AcceptControl(std::unique_ptr<io::Channel> channel) = 0;
  virtual void AcceptData(std::size_t loop, std::unique_ptr<io::Channel> channel) = 0;

  // Once the control loop has stopped: writes the log again, if it was deleted.
  virtual void RewriteLog() = 0;
  // Likewise: brings a voter's copy on disk up to date. `done` may be called on any thread.
  virtual void FinishDiskCopy(io::Task done) = 0;

  // For metrics and checks. The first two may be used from any thread, the rest on the control one.
  [[nodiscard]] virtual NodeUsage Usage() const = 0;
  [[nodiscard]] virtual const store::Store& store() const = 0;
  [[nodiscard]] virtual const core::Ledger& ledger() const = 0;
  [[nodiscard]] virtual const StepHistory& history() const = 0;
  // On the clock of that history.
  [[nodiscard]] virtual std::uint64_t TimeUs() const = 0;
  [[nodiscard]] virtual bool Leading() const = 0;
  [[nodiscard]] virtual bool HasHeardLeader() const = 0;  // Since it started.
  // The nodes that take committed entries from this one.
  [[nodiscard]] virtual std::size_t Subscribers() const = 0;
  // This node's view of streams and steps. Nodes' `up` and `usage`, and is_protected, are unset.
  [[nodiscard]] virtual ClusterStatus View() const = 0;
};

}  // namespace sluice::node
