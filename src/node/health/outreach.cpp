#include "node/health/outreach.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <set>

#include "node/timeouts.h"

namespace sluice::node {
namespace {

constexpr Duration kCallPeriod = 250ms;
constexpr std::size_t kNodesInARound = 4;
// Time enough to hand over the lead.
constexpr Duration kChoiceLasts = 2s;
// Every voter may be cut off from some nodes, and a lead that never rested would declare none dead.
constexpr Duration kRest = 60s;

}  // namespace

void Outreach::Receive(wire::Echo echo) {
  const std::array route{echo.voter, echo.node, echo.voter, echo.leader};
  if (++echo.hops < route.size()) return peers_.Send(route[echo.hops], echo);
  if (echo.voter >= state_.nodes.size() || echo.node >= state_.nodes.size()) return;
  reached_.try_emplace({echo.voter, echo.node}, self_.loop.Now());
}

void Outreach::Review(const std::vector<NodeId>& silent, const std::vector<NodeId>& voters) {
  const Instant now = self_.loop.Now();
  const auto is_silent = [&](NodeId node) { return std::ranges::binary_search(silent, node); };
  std::erase_if(reached_, [&](const auto& entry) {
    return !is_silent(entry.first.second) || now - entry.second > Timeouts(state_).dead;
  });
  if (silent.size() < 2 || chosen_at_ > now - kRest || !rounds_.Due(now, kCallPeriod)) return;
  Choose(now);
  for (std::size_t sent = 0; sent < std::min(silent.size(), kNodesInARound); ++sent) {
    const NodeId node = silent[next_++ % silent.size()];
    for (const NodeId voter : voters) {
      if (voter != self_.id() && !is_silent(voter)) {
        peers_.Send(voter, wire::Echo{self_.id(), voter, node});
      }
    }
  }
}

// A node that has only just come back answers a summons long before its echo counts.
void Outreach::Choose(Instant now) {
  std::map<NodeId, std::set<NodeId>> domains;  // By voter.
  for (const auto& [way, at] : reached_) {
    const auto [voter, node] = way;
    if (now - at > 2 * Timeouts(state_).suspect) domains[voter].insert(state_.nodes[node].domain);
  }
  const auto best =
      std::ranges::max_element(domains, {}, [](const auto& entry) { return entry.second.size(); });
  if (best == domains.end() || best->second.size() < 2) return;
  chosen_ = best->first;
  chosen_at_ = now;
  spdlog::warn("node {} reaches nodes that this one does not, and is offered the lead", chosen_);
}

std::optional<NodeId> Outreach::BetterLeader() const {
  return chosen_at_ > self_.loop.Now() - kChoiceLasts ? std::optional(chosen_) : std::nullopt;
}

}  // namespace sluice::node
