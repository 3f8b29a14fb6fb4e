// Finds out whether nodes are silent only to the leader, which should then give up the lead rather
// than have them declared dead. It sends them echoes by way of the other voters.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "node/pacing.h"
#include "node/replication/peers.h"

namespace sluice::node {

// Every node has one, which outlasts its terms.
class Outreach {
 public:
  Outreach(const Self& self, const core::Overview& state, Peers& peers)
      : self_(self), state_(state), peers_(peers) {}

  void Receive(wire::Echo echo);
  // On the leader. `silent` is in order.
  void Review(const std::vector<NodeId>& silent, const std::vector<NodeId>& voters);
  // A voter that reaches silent nodes of several failure domains. One domain is no worse a loss
  // than the leader's own.
  [[nodiscard]] std::optional<NodeId> BetterLeader() const;

 private:
  void Choose(Instant now);

  const Self& self_;
  const core::Overview& state_;
  Peers& peers_;
  std::map<std::pair<NodeId, NodeId>, Instant> reached_;  // By voter and node: when first.
  std::size_t next_ = 0;                                  // Among the silent.
  Pace rounds_;
  NodeId chosen_ = kNoNode;
  std::optional<Instant> chosen_at_;
};

}  // namespace sluice::node
