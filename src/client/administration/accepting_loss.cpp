// Having a cluster go on without the nodes or folders that it waits for.
#include <fmt/ranges.h>

#include "client/administration/administration.h"

namespace sluice::client {
namespace {

// One survey may miss a node that is only slow.
constexpr int kRoundsUntilSilent = 4;

Status CheckAreSilent(const ClusterStatus& status, const std::set<std::uint32_t>& gone) {
  for (const NodeStatus& node : status.nodes) {
    if (!node.up || !gone.contains(node.id)) continue;
    return Fail(Code::kInvalidArgument, "node {} answers, so it is not gone", node.id);
  }
  return {};
}

std::set<NodeId> AlsoSilent(const ClusterStatus& status, const std::set<std::uint32_t>& gone) {
  std::set<NodeId> silent;
  for (const NodeStatus& node : status.nodes) {
    const bool is_awaited =
        node.state != NodeState::kDead || std::ranges::count(status.missing_nodes, node.id) > 0;
    if (!node.up && is_awaited && !gone.contains(node.id)) silent.insert(node.id);
  }
  return silent;
}

// An entry must reach more failure domains than may be lost.
bool SurvivorsHaveEnoughDisks(const ClusterStatus& status, std::uint32_t parity) {
  std::set<std::string> domains;
  std::set<std::string> racks;
  for (const NodeStatus& node : status.nodes) {
    if (!node.up) continue;
    domains.insert(status.domains_are_hosts ? node.host : std::to_string(node.id));
    racks.insert(node.rack);
  }
  return domains.size() > std::max(parity, 1U) && (!status.survives_rack || racks.size() > 1);
}

}  // namespace

// The first answer says what the caller gives up. A salvage may then find more nodes to be missing
// than the first that it waited for, so this takes rounds, but those must cost no more.
Steps<void> Administration::AcceptLoss(Tries& tries) {
  std::optional<Error> why;  // It says more than a node that is down would.
  bool began_with_quorum = false;
  for (wire::AcceptLoss accepted{{}, LossAtStake::kNothing};;) {
    auto asked = liaison_.Insist<ClusterStatus>(tries, accepted);
    const Result<ClusterStatus> status = co_await asked;
    if (!status) co_return Fail(why.value_or(status.error()));
    if (!why) began_with_quorum = status->has_quorum;
    if (status->has_quorum &&
        (!began_with_quorum || status->loss_at_stake == LossAtStake::kNothing))
      co_return Status();
    if (!why) accepted.at_most = status->loss_at_stake;
    // Consent to some nodes' memory is none to a salvage, which gives up every node's.
    if (status->loss_at_stake > accepted.at_most || (began_with_quorum && !status->has_quorum)) {
      co_return Fail(Code::kConflict,
                     "more is at stake than when this call began, so it accepts nothing more: {}",
                     status->awaiting);
    }
    accepted.nodes.insert(status->missing_nodes.begin(), status->missing_nodes.end());
    // It may be this one node that is cut off.
    if (status->missing_nodes.empty()) gateway_.MoveOn("has no leader");
    why = Error{Code::kUnavailable, status->awaiting};
    const bool again = co_await tries.Retry(*why);
    if (!again) co_return Fail(*why);
  }
}

// Nothing is consented to before a status has shown that the nodes are silent.
Steps<void> Administration::RegainQuorum(Tries& tries, std::set<std::uint32_t> gone) {
  wire::AcceptLoss accepted{.nodes = {gone.begin(), gone.end()},
                            .gone = {gone.begin(), gone.end()}};
  wire::Request::What request = wire::Survey{};
  for (int rounds = 0;;) {
    auto asked = liaison_.Insist<ClusterStatus>(tries, request);
    const Result<ClusterStatus> status = co_await asked;
    if (!status) co_return Fail(status.error());
    const Status silent = CheckAreSilent(*status, gone);
    if (!silent || status->has_quorum) co_return silent;
    const std::set<NodeId> others = AlsoSilent(*status, gone);
    rounds = others.empty() || status->nodes.empty() ? 0 : rounds + 1;
    if (rounds == kRoundsUntilSilent) {
      co_return Fail(Code::kConflict,
                     "other nodes are silent too, and may have a later ledger ({}): start them, or "
                     "name them as gone",
                     fmt::join(others, ","));
    }
    if (status->nodes.empty() || rounds > 0) {
      gateway_.MoveOn("has no ledger, or reaches too few nodes");
    } else {
      accepted.nodes.insert(status->missing_nodes.begin(), status->missing_nodes.end());
      request = accepted;
    }
    const Error why{Code::kUnavailable, status->awaiting};
    const bool again = co_await tries.Retry(why);
    if (!again) co_return Fail(why);
  }
}

// While they are only dead, gets wait for their fragments.
Steps<void> Administration::GoOnWithout(Tries& tries, std::set<std::uint32_t> gone) {
  if (gone.empty() || *gone.rbegin() >= kMaxNodes) {
    co_return Fail(Code::kInvalidArgument, "name the nodes that are gone, by ids below {}",
                   kMaxNodes);
  }
  auto regaining = RegainQuorum(tries, gone);
  const Status regained = co_await regaining;
  if (!regained) co_return regained;
  for (;;) {
    auto surveyed = GetStatus(tries);
    const Result<ClusterStatus> status = co_await surveyed;
    if (!status) co_return Fail(status.error());
    if (Status silent = CheckAreSilent(*status, gone); !silent) co_return silent;
    Error why{Code::kUnavailable, status->awaiting};
    bool done = status->has_quorum;
    // The status has a removed node until no reboot can undo that.
    const bool can_last = SurvivorsHaveEnoughDisks(*status, gateway_.parity());
    for (const NodeStatus& node : status->nodes) {
      if (!status->has_quorum || !gone.contains(node.id)) continue;
      if (node.state != NodeState::kDead) {
        why.message = fmt::format("node {} is silent, but not yet declared dead", node.id);
        done = false;
        continue;
      }
      auto dismissing = Dismiss(tries, node.id, /*drain=*/false);
      const Status dismissed = co_await dismissing;
      if (!dismissed) co_return dismissed;
      if (!can_last) continue;
      why.message = fmt::format("the removal of node {} has yet to reach enough disks", node.id);
      done = false;
    }
    if (done) co_return Status();
    const bool again = co_await tries.Retry(why);
    if (!again) co_return Fail(why);
  }
}

}  // namespace sluice::client
