#include "launch/meeting.h"

#include <unistd.h>

#include <cstdlib>

#include "base/text.h"
#include "launch/addresses.h"
#include "launch/node_folder.h"

namespace sluice::launch {

std::string DefaultRunName() {
  const char* const job = std::getenv("SLURM_JOB_ID");
  const char* const requeues = std::getenv("SLURM_RESTART_COUNT");
  if (job == nullptr) return "default";
  return requeues == nullptr ? job : fmt::format("{}.{}", job, requeues);
}

Result<wire::ClusterFile> Meeting::Attend(NodeId node, std::uint32_t founders,
                                          const StripePolicy& policy, Timeout timeout) const {
  const auto meet = [&]() -> Status {
    const auto cluster = Founded();
    if (cluster) return {};
    if (node != 0 || !IsRetryable(cluster.error().code)) return Fail(cluster.error());
    return Roll(founders).and_then([&](wire::ClusterFile file) {
      if (IsLocalCluster(folder_)) ::unlink((folder_ / kLocalFileName).c_str());
      file.credentials = wire::NewCredentials(IdPrefix());
      file.policy = policy;
      return wire::WriteClusterFile(folder_ / kClusterFileName, file);
    });
  };
  const Status met = Retry(timeout, meet, /*longest_attempt=*/2s);
  if (!met) return Fail(WhyNotFounded(met.error()));
  return Founded();
}

Status Meeting::AwaitReady(Timeout timeout, const OnUnready& on_unready) const {
  const auto listed = [&]() -> Result<Awaited> {
    const auto cluster = Founded();
    if (!cluster) return Fail(WhyNotFounded(cluster.error()));
    Awaited awaited;
    for (const auto& [node, address] : cluster->Contacts()) {
      if (!NodeFolder::In(folder_, node).WasRemoved()) awaited[node] = std::nullopt;
    }
    return awaited;
  };
  return AwaitCluster(folder_ / kClusterFileName, listed, timeout, on_unready)
      .map_error([&](Error error) {
        const auto cluster = Founded();
        if (!cluster || !IsRetryable(error.code)) return error;
        error.message += fmt::format(
            ". Every founder has started, at addresses such as {} and {}. If the hosts cannot "
            "reach "
            "each other there, give the nodes --interface",
            FormatAddress(cluster->founders.front()), FormatAddress(cluster->founders.back()));
        return error;
      });
}

std::string Meeting::IdPrefix() const {
  return fmt::format("{:016x}-", ChecksumOf(as_bytes(std::span(run_))));
}

Result<wire::ClusterFile> Meeting::Founded() const {
  auto cluster = wire::ReadOwnClusterFile(folder_ / kClusterFileName);
  if (!cluster && cluster.error().code == Code::kDenied) return cluster;
  if (cluster && cluster->credentials.cluster_id.starts_with(IdPrefix())) return cluster;
  return Fail(Code::kUnavailable, "run {} has no cluster yet: {}", Quoted(run_),
              cluster ? "the folder holds another run's" : cluster.error().message);
}

std::optional<NodeRecord> Meeting::RecordIn(const NodeFolder& node) const {
  for (const auto& record : {node.ReadArrival(), node.Read()}) {
    if (record && record->run == run_) return *record;
  }
  return std::nullopt;
}

Result<wire::ClusterFile> Meeting::Roll(std::uint32_t founders) const {
  wire::ClusterFile file;
  std::vector<Whereabouts> whereabouts;
  std::vector<std::vector<Card>> cards;
  std::vector<NodeId> absent;
  for (std::uint32_t node = 0; node < founders; ++node) {
    if (const auto record = RecordIn(NodeFolder::In(folder_, node))) {
      file.founders.push_back(record->control);
      cards.push_back(record->cards);
      whereabouts.push_back({record->machine, record->control.host, record->networks});
    } else {
      absent.push_back(node);
    }
  }
  if (absent.empty()) {
    const std::vector<std::string> hosts = ChooseHosts(whereabouts);
    for (std::uint32_t node = 0; node < founders; ++node) {
      file.founders[node].host = hosts[node];
      if (!cards[node].empty()) file.cards[hosts[node]] = cards[node];
    }
    return file;
  }
  return Fail(Code::kUnavailable, "still waiting for {} of run {} to start in {}",
              NameNodes(absent), Quoted(run_), Quoted(folder_.native()));
}

Error Meeting::WhyNotFounded(const Error& cause) const {
  if (!IsRetryable(cause.code)) return cause;
  for (const NodeFolder& node : NodeFolder::FindAll(folder_)) {
    const auto record = RecordIn(node);
    if (!record) continue;
    const auto roll = Roll(record->founders);
    return roll ? cause : roll.error();
  }
  return {Code::kUnavailable, fmt::format("no node of run {} has started in {}", Quoted(run_),
                                          Quoted(folder_.native()))};
}

}  // namespace sluice::launch
