#include "launch/take_down.h"

#include <csignal>
#include <map>
#include <set>

#include "base/text.h"
#include "launch/leftovers.h"
#include "launch/process.h"
#include "launch/readiness.h"
#include "launch/rest.h"
#include "launch/turn.h"
#include "node/daemon.h"
#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

// What one `sluice down` is about.
class Victims {
 public:
  explicit Victims(fs::path cluster_folder) : folder_(std::move(cluster_folder)) {
    const auto cluster = wire::ReadOwnClusterFile(folder_ / kClusterFileName);
    const std::string named = cluster ? cluster->credentials.cluster_id : "";
    const std::vector<NodeFolder> nodes = NodeFolder::FindAll(folder_);
    bool remains = false;
    for (const NodeFolder& node : nodes) {
      const std::string id = node.Read().value_or(NodeRecord{}).cluster_id;
      if (node.IsHere()) StakeOf(id.empty() ? named : id).nodes.push_back(node);
      remains |= !node.IsHere() && id == named && !node.IsSpent();
    }
    if (cluster) StakeOf(named).key = !remains;
    // This finds memory whose node's folder was deleted, or taken over from another machine.
    const bool vacant = !cluster && nodes.empty();
    std::set<fs::path> places = vacant ? PlacesInUse() : std::set<fs::path>();
    places.insert({kSharedMemory, MemoryPlaceOf(folder_)});
    for (const fs::path& place : places) {
      for (const Leftover& memory : FindDataOf(folder_, place)) {
        if (vacant || stakes_.contains(memory.cluster_id)) Add(memory);
      }
    }
  }

  [[nodiscard]] bool empty() const { return stakes_.empty(); }

  [[nodiscard]] std::vector<pid_t> Pids() const {
    std::set<pid_t> pids;
    for (const auto& [id, stake] : stakes_) {
      std::vector<NodeFolder> locked = stake.nodes;
      for (const DataFolder& data : stake.data) locked.emplace_back(data.path);
      for (const NodeFolder& folder : locked) {
        if (const auto pid = folder.Pid()) pids.insert(*pid);
      }
    }
    return {pids.begin(), pids.end()};
  }

  // Removing the files of a node that cannot be stopped would leave it where no command finds it.
  [[nodiscard]] Status CheckWithinReach() const {
    for (const DataFolder& data : Data()) {
      // In this order, a node that starts or ends between the looks is not taken for one.
      const NodeFolder memory(data.path);
      if (!memory.IsClaimed() || memory.Pid() || !memory.IsClaimed()) continue;
      return Fail(Code::kConflict,
                  "node {} of {} runs where this command cannot see its process, as outside a "
                  "container: run it where the node was started",
                  data.node, Quoted(folder_.native()));
    }
    return {};
  }

  // A cluster that is running knows best, and is left running if it has steps.
  [[nodiscard]] Status CheckBeforeStopping() {
    for (const auto& [id, stake] : stakes_) {
      const Verdict verdict = Examine(stake);
      if (Status spare = verdict.Check(folder_, WayOut(stake, verdict)); !spare) return spare;
      if (verdict.certain) judged_for_certain_.insert(id);
    }
    return {};
  }

  // A put may be acknowledged between the cluster's answer and its stop. The files of nodes that
  // were not running can have gained nothing, and may list steps that were released since.
  [[nodiscard]] Status StopAndCheck() const {
    const std::vector<pid_t> pids = Pids();
    if (pids.empty()) return {};
    std::map<pid_t, fs::path> memories;
    for (const DataFolder& data : Data()) {
      if (const auto pid = NodeFolder(data.path).Pid()) memories[*pid] = data.path;
    }
    const auto rests = [&](pid_t pid) {
      return memories.contains(pid) && IsResting(memories.at(pid));
    };
    Status spare = EndProcesses(pids, node::StopAndKeepSignal(), rests).and_then([&] {
      return CheckAfterStopping(std::ranges::all_of(pids, rests));
    });
    if (spare) return spare;
    for (const auto& [pid, memory] : memories) Wake(memory);
    return spare;
  }

  [[nodiscard]] Status Remove() const {
    // One failed device must not keep the rest from being freed.
    Status status;
    const auto note = [&](Status removed) {
      if (status) status = std::move(removed);
    };
    for (const auto& [id, stake] : stakes_) {
      for (const NodeFolder& node : stake.nodes) note(node.Remove());
      note(RemoveAll(stake.data));
    }
    return status;
  }

 private:
  [[nodiscard]] std::vector<DataFolder> Data() const {
    std::vector<DataFolder> folders;
    for (const auto& [id, stake] : stakes_) {
      std::ranges::copy(stake.data, std::back_inserter(folders));
      for (const NodeFolder& node : stake.nodes) {
        std::ranges::copy(node.OwnData(), std::back_inserter(folders));
      }
    }
    return folders;
  }

  [[nodiscard]] Status CheckAfterStopping(bool will_resume) const {
    for (auto [id, stake] : stakes_) {
      stake.key &= !judged_for_certain_.contains(id);
      stake.may_run = false;
      const Verdict verdict = ExamineFiles(stake);
      const char* const way_out =
          will_resume ? "that showed only as its nodes stopped, and they are starting again"
                      : WayOut(stake, verdict);
      if (Status spare = verdict.Check(folder_, way_out); !spare) return spare;
    }
    return {};
  }

  Stake& StakeOf(const std::string& id) {
    return stakes_.try_emplace(id, Stake{.cluster_id = id, .folder = folder_, .may_run = true})
        .first->second;
  }

  void Add(const Leftover& memory) {
    for (const DataFolder& data : memory.data) {
      const auto keeper = NodeFolder::KeeperOf(data);
      if (!keeper || !keeper->WasRemoved()) StakeOf(memory.cluster_id).data.push_back(data);
    }
  }

  static const char* WayOut(const Stake& stake, const Verdict& verdict) {
    if (verdict.certain) return "read and release them, or save them with `sluice export`";
    if (stake.nodes.empty() && !stake.key) {
      return "its folder is gone, so if that was moved, start it there";
    }
    return "start its nodes again, and read or `sluice export` them";
  }

  fs::path folder_;
  std::map<std::string, Stake> stakes_;  // By cluster id. Their nodes are on this machine.
  std::set<std::string> judged_for_certain_;
};

}  // namespace

Result<std::vector<std::string>> TakeDown(const fs::path& cluster_folder, Unreleased unreleased) {
  const auto cluster = wire::ReadOwnClusterFile(cluster_folder / kClusterFileName);
  Victims victims(cluster_folder);
  const bool careful = unreleased == Unreleased::kRefuse;
  return victims.CheckWithinReach()
      .and_then([&] { return careful ? victims.CheckBeforeStopping() : Status(); })
      .and_then([&] { return careful ? victims.StopAndCheck() : Status(); })
      .and_then([&] { return EndProcesses(victims.Pids(), SIGTERM); })
      .and_then([&] { return victims.Remove(); })
      .and_then([&]() -> Result<std::vector<std::string>> {
        if (!cluster && cluster.error().code == Code::kDenied) return Fail(cluster.error());
        ReclaimEarlierClusters(cluster_folder, kSharedMemory,
                               cluster ? cluster->credentials.cluster_id : "", Unreleased::kRefuse);
        return RemoveClusterFilesIfLast(cluster_folder);
      });
}

Status CheckNothingIsOverlooked(const fs::path& cluster_folder) {
  if (!Victims(cluster_folder).empty() || IsLocalCluster(cluster_folder)) return {};
  std::error_code error;
  const fs::directory_iterator listed(cluster_folder, error);
  if (error == std::errc::no_such_file_or_directory) return {};
  if (error) return Fail(wire::FileError("list", cluster_folder, error.value()));
  const auto is_hidden = [](const auto& read) { return !read && !IsRetryable(read.error().code); };
  const auto cluster = wire::ReadText(cluster_folder / kClusterFileName, wire::Trust::kOwn);
  if (is_hidden(cluster)) return Fail(cluster.error());
  const auto record = NodeFolder(cluster_folder).Read();
  if (is_hidden(record) && record.error().code != Code::kInvalidArgument)
    return Fail(record.error());
  for (const fs::path& inner : EntriesStartingWith(cluster_folder, "")) {
    const std::vector<NodeFolder> nodes = NodeFolder::FindAll(inner);
    if (std::ranges::none_of(nodes,
                             [](const NodeFolder& node) { return node.Read() && node.IsHere(); }))
      continue;
    return Fail(Code::kConflict, "{} holds no cluster, but {} does: give that as --dir",
                Quoted(cluster_folder.native()), Quoted(inner.native()));
  }
  return {};
}

void ReclaimEarlierClusters(const fs::path& cluster_folder, const fs::path& place,
                            std::string_view present, Unreleased unreleased) {
  for (const Leftover& memory : FindDataOf(cluster_folder, place)) {
    if (memory.cluster_id == present || memory.InUse()) continue;
    const Stake stake{
        .cluster_id = memory.cluster_id, .folder = cluster_folder, .data = memory.data};
    if (unreleased == Unreleased::kRefuse && ExamineFiles(stake).at_risk.Unreleased()) continue;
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
