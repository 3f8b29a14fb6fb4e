#include "launch/readiness.h"

#include <algorithm>
#include <thread>

#include "launch/interrupt.h"
#include "sluice/client.h"

namespace sluice::launch {
namespace {

Status CheckReady(const ClusterStatus& status, const Awaited& awaited) {
  std::vector<NodeId> absent;
  for (const auto& [id, pid] : awaited) {
    const auto node = std::ranges::find(status.nodes, id, &NodeStatus::id);
    const bool joined = node != status.nodes.end() && node->up && node->state != NodeState::kDead &&
                        node->pid != 0 && node->pid == pid.value_or(node->pid);
    if (!joined) absent.push_back(id);
  }
  if (absent.empty() && status.has_quorum) return {};
  const std::string nodes = absent.empty() ? "a quorum" : NameNodes(absent);
  if (!status.network_troubles.empty()) {
    return Fail(Code::kUnavailable, "still waiting for {}: {}", nodes,
                status.network_troubles.front());
  }
  if (status.has_quorum) return Fail(Code::kUnavailable, "still waiting for {}", nodes);
  return Fail(Code::kUnavailable, "still waiting for {}: {}", nodes, status.awaiting);
}

}  // namespace

Status Retry(Timeout timeout, const std::function<Status()>& attempt, Duration longest_attempt) {
  Duration elapsed{};
  while (true) {
    const Instant began = std::chrono::steady_clock::now();
    Status status = attempt();
    elapsed += std::min(std::chrono::steady_clock::now() - began, longest_attempt);
    const auto waited = duration_cast<Timeout>(elapsed);
    if (status || !IsRetryable(status.error().code) || waited >= timeout) return status;
    if (Interrupted()) return Fail(Code::kCancelled, "interrupted");
    // Quick when the wait is short, and gentle on a shared file system when it is long.
    const Timeout pause =
        std::min(std::clamp(waited / 10, Timeout(10), Timeout(500)), timeout - waited);
    std::this_thread::sleep_for(pause);
    elapsed += pause;  // Not what the clock says, which runs on while the process is suspended.
  }
}

Status AwaitCluster(const std::filesystem::path& cluster_file,
                    const std::function<Result<Awaited>()>& awaited, Timeout timeout,
                    const OnUnready& on_unready) {
  const Timeout patience = std::clamp<Timeout>(timeout, 1s, 3s);
  std::optional<Client> client;
  const auto look = [&]() -> Status {
    const auto nodes = awaited();
    if (!nodes) return Fail(nodes.error());
    if (!client) {
      auto connected = Client::Connect({.cluster_file = cluster_file, .connect_timeout = 1s});
      if (!connected) return Fail(connected.error());
      client = std::move(*connected);
    }
    return client->GetStatus(patience).and_then(
        [&](const ClusterStatus& status) { return CheckReady(status, *nodes); });
  };
  const auto look_and_tell = [&] {
    Status ready = look();
    if (!ready && on_unready) on_unready(ready.error());
    return ready;
  };
  return Retry(timeout, look_and_tell, patience + 2s);
}

std::string NameNodes(std::span<const NodeId> nodes) {
  const std::size_t listed = std::min(nodes.size(), kMaxListedRanks);
  return fmt::format(
      "{} {}{}", nodes.size() == 1 ? "node" : "nodes", fmt::join(nodes.first(listed), ", "),
      listed < nodes.size() ? fmt::format(" and {} more", nodes.size() - listed) : "");
}

}  // namespace sluice::launch
