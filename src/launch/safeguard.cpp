#include "launch/safeguard.h"

#include <algorithm>
#include <cstdlib>
#include <set>

#include "base/text.h"
#include "node/arena_file.h"
#include "sluice/client.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;
using node::Holdings;

NodeRecord RecordOf(const NodeFolder& node) { return node.Read().value_or(NodeRecord{}); }

bool NamesCluster(const fs::path& cluster_file, std::string_view cluster_id) {
  const auto cluster = wire::ReadOwnClusterFile(cluster_file);
  return cluster && cluster->credentials.cluster_id == cluster_id;
}

std::optional<ClusterStatus> Ask(const Stake& stake, Timeout patience) {
  std::vector<fs::path> files{stake.cluster_file, stake.folder / kClusterFileName};
  for (const NodeFolder& node : stake.nodes) {
    const NodeRecord record = RecordOf(node);
    files.insert(files.end(),
                 {node.ClusterFolder(record.id) / kClusterFileName, record.cluster_file});
  }
  if (const char* const usual = std::getenv("SLUICE_CLUSTER")) files.emplace_back(usual);
  const auto file = std::ranges::find_if(
      files, [&](const fs::path& path) { return NamesCluster(path, stake.cluster_id); });
  if (file == files.end()) return std::nullopt;
  return AskCluster(*file, stake.cluster_id, patience);
}

// A cluster that was founded anew from the same file knows nothing of the earlier one's steps.
bool SpeaksFor(const Stake& stake, const ClusterStatus& status) {
  return status.has_quorum && std::ranges::all_of(stake.nodes, [&](const NodeFolder& node) {
           const FoundingId founding = RecordOf(node).founding;
           return founding == 0 || founding == status.founding;
         });
}

// Every step needs each node that is a member, if only for its copy of the ledger: a salvage keeps
// no step unless enough of those are left.
Holdings StepsThatNeed(const Stake& stake, ClusterStatus status) {
  std::set<NodeId> ids;
  bool unknown = false;
  for (const DataFolder& data : stake.data) ids.insert(data.node);
  for (const NodeFolder& node : stake.nodes) {
    const auto record = node.Read();
    unknown |= !record;
    if (record) ids.insert(record->id);
  }
  const auto goes = [&](NodeId id) { return ids.contains(id); };
  const bool member = unknown || std::ranges::any_of(status.nodes, goes, &NodeStatus::id);
  std::erase_if(status.buffers, [&](const BufferStatus& step) {
    const bool has_part = std::ranges::any_of(step.absent_nodes, goes);
    if (stake.refilled) return !has_part || !step.stranded;
    return !has_part && !member && !stake.key;
  });
  return Holdings::Of(status);
}

// The other nodes of the cluster whose folders lie beside those at stake. One of another founding
// matters only to the key.
std::vector<NodeFolder> Peers(const Stake& stake) {
  const bool alone = stake.nodes.size() == 1 && stake.nodes.front().Read();
  const fs::path around =
      alone ? stake.nodes.front().ClusterFolder(RecordOf(stake.nodes.front()).id) : stake.folder;
  std::vector<NodeFolder> peers = NodeFolder::FindAll(around);
  std::set<FoundingId> foundings;
  for (const NodeFolder& node : stake.nodes) foundings.insert(RecordOf(node).founding);
  foundings.erase(0);
  std::erase_if(peers, [&](const NodeFolder& peer) {
    const NodeRecord record = RecordOf(peer);
    const bool foreign =
        record.founding != 0 && !foundings.empty() && !foundings.contains(record.founding);
    return record.cluster_id != stake.cluster_id || (foreign && !stake.key) ||
           std::ranges::count(stake.nodes, peer.path(), &NodeFolder::path) > 0;
  });
  return peers;
}

// The cluster's memory on this machine that no node's folder leads to any more.
std::vector<DataFolder> Orphans(const Stake& stake) {
  std::vector<DataFolder> found = DataFolder::FindIn(MemoryPlaceOf(stake.folder));
  std::erase_if(found, [&](const DataFolder& data) {
    return data.cluster_id != stake.cluster_id || data.kind != DataKind::kMemory ||
           NodeFolder::KeeperOf(data) || std::ranges::count(stake.data, data) > 0;
  });
  return found;
}

// Whether its folder lies beside those of all the cluster's first nodes.
bool IsAmongFounders(const NodeFolder& node, const NodeRecord& record) {
  return record.founders > 0 || IsLocalCluster(node.ClusterFolder(record.id));
}

// Why a node's files, which show no step, prove nothing. Empty if they do.
std::string DoubtAbout(const NodeFolder& node, bool runs, const Holdings& known) {
  const NodeRecord record = RecordOf(node);
  if (record.memory_folder.empty() || record.discarded || !node.IsHere()) return {};
  if (!record.stopped && node::MayHideArena(record.memory_folder)) {
    return fmt::format("the memory of node {} is another user's, or out of reach", record.id);
  }
  if (runs && node::ArenaBytes(record.memory_folder).value_or(0) == 0) {
    return fmt::format("node {} runs, and its memory cannot be read", record.id);
  }
  // Only a voter keeps its copy on disk up to date, and one that is alone cannot show that it
  // voted.
  if (runs || known.index == 0 || known.current || IsAmongFounders(node, record)) return {};
  return fmt::format("node {} did not stop in good order, and its cluster does not answer",
                     record.id);
}

bool SpeaksForItsCluster(const NodeFolder& node) {
  const auto record = node.Read();
  return record && !record->cluster_id.empty() && !record->removed &&
         (IsAmongFounders(node, *record) || record->discarded || node.InspectLedger().index > 0);
}

}  // namespace

std::optional<Stake> Stake::OfKeyIn(const fs::path& cluster_folder) {
  const auto cluster = wire::ReadOwnClusterFile(cluster_folder / kClusterFileName);
  if (!cluster) return std::nullopt;
  Stake stake{.cluster_id = cluster->credentials.cluster_id, .folder = cluster_folder, .key = true};
  for (const NodeFolder& node : NodeFolder::FindAll(cluster_folder)) {
    const std::string id = RecordOf(node).cluster_id;
    if (id.empty() || id == stake.cluster_id) stake.nodes.push_back(node);
  }
  return stake;
}

Status Verdict::Check(const fs::path& folder, std::string_view or_else) const {
  if (!at_risk.Unreleased()) return {};
  return Fail(Code::kConflict,
              "the cluster in {} holds {}, so nothing was deleted: {}. --discard gives them up",
              Quoted(folder.native()), at_risk.Describe(), or_else);
}

Verdict Examine(const Stake& stake) {
  if (!stake.key && stake.data.empty() && std::ranges::all_of(stake.nodes, &NodeFolder::IsSpent)) {
    return {.certain = true};
  }
  const bool files_cannot_clear = stake.refilled || (stake.nodes.empty() && stake.data.empty());
  std::optional<ClusterStatus> status = Ask(stake, files_cannot_clear ? kAskPatiently : 1s);
  if (status && SpeaksFor(stake, *status)) return {StepsThatNeed(stake, *status), true, true};
  // Without a quorum the answer may come from a node that has just started, and knows nothing.
  Holdings at_risk = ExamineFiles(stake).at_risk;
  // Only the cluster can lift a doubt, and a busy one may need longer to be heard.
  if (!files_cannot_clear && !at_risk.doubt.empty()) {
    if (auto later = Ask(stake, kAskPatiently)) status = std::move(later);
    if (status && SpeaksFor(stake, *status)) return {StepsThatNeed(stake, *status), true, true};
  }
  if (status && at_risk.step_count == 0 && (stake.key || !status->has_quorum)) {
    Holdings named = Holdings::Of(*status);
    if (named.Unreleased()) at_risk = std::move(named);
  }
  return {std::move(at_risk), status.has_value()};
}

Verdict ExamineFiles(const Stake& stake) {
  Holdings holdings;
  for (const NodeFolder& node : stake.nodes) holdings.Add(node.Inspect());
  for (const DataFolder& data : stake.data) holdings.Add(Holdings::In(data.path));
  for (const DataFolder& data : stake.key ? Orphans(stake) : std::vector<DataFolder>()) {
    holdings.Add(Holdings::In(data.path));
  }
  // Only voters' files name the steps. The peers' files may be going just now, which is no doubt.
  const std::vector<NodeFolder> peers = Peers(stake);
  for (const NodeFolder& peer : peers) holdings.Add(peer.InspectLedger());
  for (const NodeFolder& node : stake.nodes) {
    holdings.Add({.doubt = DoubtAbout(node, stake.may_run && node.Pid(), holdings)});
  }
  if (stake.key && stake.data.empty() && !IsLocalCluster(stake.folder) &&
      std::ranges::none_of(stake.nodes, SpeaksForItsCluster) &&
      std::ranges::none_of(peers, SpeaksForItsCluster)) {
    holdings.Add({.doubt = "no quorum of its nodes answers, and they keep their files elsewhere"});
  }
  return {std::move(holdings)};
}

std::optional<ClusterStatus> AskCluster(const fs::path& cluster_file, std::string_view cluster_id,
                                        Timeout patience, std::function<bool()> interrupted) {
  if (!NamesCluster(cluster_file, cluster_id)) return std::nullopt;
  auto status =
      Client::Connect({.cluster_file = cluster_file,
                       .connect_timeout = patience,
                       .interrupted = std::move(interrupted)})
          .and_then([&](const Client& client) { return client.GetStatus(patience + 2s); });
  // The client follows the file, which a new run may have replaced meanwhile.
  if (!status || !NamesCluster(cluster_file, cluster_id)) return std::nullopt;
  return std::move(*status);
}

}  // namespace sluice::launch
