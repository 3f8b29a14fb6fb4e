#include "launch/take_down.h"

#include <csignal>
#include <map>
#include <set>

#include "base/text.h"
#include "launch/leftovers.h"
#include "launch/process.h"
#include "launch/readiness.h"
#include "launch/turn.h"
#include "sluice/client.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

// What one `sluice down` is about.
class Victims {
 public:
  explicit Victims(fs::path cluster_folder)
      : folder_(std::move(cluster_folder)), nodes_(NodeFolder::FindAll(folder_)) {
    const auto cluster = wire::ReadClusterFile(folder_ / kClusterFileName);
    if (cluster) cluster_id_ = cluster->credentials.cluster_id;
    const bool vacant = !cluster && nodes_.empty();
    std::erase_if(nodes_, [](const NodeFolder& node) { return !node.IsHere(); });
    std::set<std::string> ids{cluster_id_};
    for (const NodeFolder& node : nodes_) ids.insert(IdOf(node));
    // This finds memory whose node's folder was deleted, or taken over from another machine.
    for (Leftover& memory : FindDataOf(folder_, kSharedMemory)) {
      if (vacant || ids.contains(memory.cluster_id)) memory_.push_back(std::move(memory));
    }
  }

  [[nodiscard]] std::vector<pid_t> Pids() const {
    std::set<pid_t> pids;
    for (const NodeFolder& node : nodes_) {
      if (const auto pid = node.Pid()) pids.insert(*pid);
    }
    for (const Leftover& memory : memory_) {
      for (const DataFolder& folder : memory.data) {
        if (const auto pid = NodeFolder(folder.path).Pid()) pids.insert(*pid);
      }
    }
    return {pids.begin(), pids.end()};
  }

  // A cluster that is running knows best, and is left running if it has steps.
  [[nodiscard]] Status CheckBeforeStopping() {
    Status by_files = CheckFiles();
    if (by_files && Pids().empty()) return {};
    const auto status = AskCluster(folder_, cluster_id_);
    if (!status) return by_files;
    // Without a quorum the answer may come from a node that has just started, and knows nothing.
    if (!status->has_quorum && !by_files) return by_files;
    // The files of stopped nodes can gain nothing, and may list steps that were released since.
    settled_ = status->has_quorum && Pids().empty();
    return CheckReleased(node::Holdings::Of(*status), folder_,
                         "read and release them, or save them with `sluice export`");
  }

  // A put may have been acknowledged between the cluster's answer and its stop.
  [[nodiscard]] Status CheckAfterStopping() const { return settled_ ? Status() : CheckFiles(); }

  [[nodiscard]] Status Remove() const {
    // One failed device must not keep the rest from being freed.
    Status status;
    const auto note = [&](Status removed) {
      if (status) status = std::move(removed);
    };
    for (const NodeFolder& node : nodes_) note(node.Remove());
    for (const Leftover& memory : memory_) note(RemoveAll(memory.data));
    return status;
  }

 private:
  static std::string IdOf(const NodeFolder& node) {
    return node.Read().value_or(NodeRecord{}).cluster_id;
  }

  [[nodiscard]] Status CheckFiles() const {
    std::map<std::string, node::Holdings> by_cluster;
    for (const NodeFolder& node : nodes_) by_cluster[IdOf(node)].Add(node.Inspect());
    for (const Leftover& memory : memory_) by_cluster[memory.cluster_id].Add(memory.Inspect());
    const char* const or_else = nodes_.empty()
                                    ? "its folder is gone, so if that was moved, start it there"
                                    : "start its nodes again, and read or `sluice export` them";
    for (const auto& [id, holdings] : by_cluster) {
      if (Status released = CheckReleased(holdings, folder_, or_else); !released) return released;
    }
    return {};
  }

  fs::path folder_;
  std::vector<NodeFolder> nodes_;  // On this machine.
  std::vector<Leftover> memory_;
  std::string cluster_id_;
  bool settled_ = false;
};

}  // namespace

std::optional<ClusterStatus> AskCluster(const fs::path& cluster_folder,
                                        std::string_view cluster_id) {
  const fs::path file = cluster_folder / kClusterFileName;
  const auto is_current = [&] {
    const auto cluster = wire::ReadClusterFile(file);
    return cluster && cluster->credentials.cluster_id == cluster_id;
  };
  if (!is_current()) return std::nullopt;
  auto status = Client::Connect({.cluster_file = file, .connect_timeout = 1s})
                    .and_then([](const Client& client) { return client.GetStatus(3s); });
  // The client follows the file, which a new run may have replaced meanwhile.
  return status && is_current() ? std::optional(std::move(*status)) : std::nullopt;
}

Status CheckReleased(const node::Holdings& holdings, const fs::path& folder,
                     std::string_view or_else) {
  if (!holdings.Unreleased()) return {};
  return Fail(Code::kConflict,
              "the cluster in {} holds {}, so nothing was deleted: {}. --discard deletes them",
              Quoted(folder.native()), holdings.Describe(), or_else);
}

Result<std::vector<std::string>> TakeDown(const fs::path& cluster_folder, Unreleased unreleased) {
  Victims victims(cluster_folder);
  const bool careful = unreleased == Unreleased::kRefuse;
  return (careful ? victims.CheckBeforeStopping() : Status())
      .and_then([&] { return EndProcesses(victims.Pids(), SIGTERM); })
      .and_then([&] { return careful ? victims.CheckAfterStopping() : Status(); })
      .and_then([&] { return victims.Remove(); })
      .map([&] {
        const auto own = wire::ReadClusterFile(cluster_folder / kClusterFileName);
        ReclaimEarlierClusters(cluster_folder, kSharedMemory,
                               own ? own->credentials.cluster_id : "", Unreleased::kRefuse);
        return RemoveClusterFilesIfLast(cluster_folder);
      });
}

void ReclaimEarlierClusters(const fs::path& cluster_folder, const fs::path& place,
                            std::string_view present, Unreleased unreleased) {
  for (const Leftover& memory : FindDataOf(cluster_folder, place)) {
    if (memory.cluster_id == present || memory.InUse()) continue;
    if (unreleased == Unreleased::kRefuse && memory.Inspect().Unreleased()) continue;
    std::ignore = RemoveAll(memory.data);  // What stays is named as a leftover.
  }
}

void SeeOff(const fs::path& cluster_file, NodeId node, bool needed) {
  const fs::path cluster_folder = wire::ClusterFileIn(cluster_file).parent_path();
  const auto turn = ShareTurn(cluster_folder);
  const NodeFolder folder = NodeFolder::In(cluster_folder, node);
  const auto record = folder.Read();
  const auto cluster = wire::ReadClusterFile(cluster_file);
  if (!record || !cluster || record->cluster_id != cluster->credentials.cluster_id) return;
  if (!folder.IsHere()) return;
  // The node is out of the cluster however these end.
  if (const auto pid = folder.Pid()) {
    std::ignore = Retry(5s, [&]() -> Status {
      if (IsAlive(*pid)) return Fail(Code::kNotYet, "node {} is still running", node);
      return {};
    });
    if (!folder.WasRemoved()) return;  // That process may have joined anew.
  }
  // A node that `up` or `add` has just started would find its folder claimed, and die. Waiting for
  // the turn is no better, since the folder may be a new member's by then.
  if (!turn) return;
  std::ignore = folder.SetRemoved(true)
                    .and_then([&] { return folder.Claim(); })
                    .and_then([&](const io::Descriptor& /*lock*/) {
                      return !needed && folder.WasRemoved() ? folder.RemoveData() : Status();
                    });
}

}  // namespace sluice::launch
