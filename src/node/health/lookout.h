// Watches a few other nodes. It complains to the leader of those that are slow or silent, and
// vouches for those that answer.
//
// It pings their data ports. Those threads do the same work on every node, and no ledger holds them
// up, so neither a leader's load nor a voter's snapshot is taken for sickness. Some pings are
// padded, so a node whose link drops large packets is silent too.
#pragma once

#include <map>
#include <memory>
#include <tuple>

#include "node/replication/feed.h"

namespace sluice::node {

class Lookout {
 public:
  Lookout(const Self& self, const core::Overview& state, Peers& peers, const Feed& feed);
  ~Lookout();

  // Call it every kTickPeriod. A node that `votes` watches the leader too.
  void Tick(bool votes);

  [[nodiscard]] bool FindsSilent(NodeId node) const;
  // Whether the process that the ledger lists answered between the last two ticks.
  [[nodiscard]] bool HasJustHeard(NodeId node) const;
  // Those that have since the last call.
  [[nodiscard]] std::vector<Receipt> TakeAnswering();

 private:
  class Subject;

  void ChooseSubjects(NodeId leader);
  void PadNextPing();
  [[nodiscard]] Duration RoundPeriod(Instant now);
  void Complain(Instant now);

  const Self& self_;
  const core::Overview& state_;
  Peers& peers_;
  const Feed& feed_;

  std::map<NodeId, std::unique_ptr<Subject>> subjects_;
  // The map's version, the leader, and the shunning's version.
  std::tuple<std::uint64_t, NodeId, decltype(wire::Shunning::version)> chosen_for_{0, kNoNode, {}};
  std::optional<Instant> ticked_at_;
  Pace rounds_;
  Pace paddings_;
  NodeId last_padded_ = kNoNode;
  LogIndex seen_index_ = 0;
  Instant active_at_;
  // The last complaint: in which term, and of which nodes, with whether each was silent.
  std::uint64_t told_in_ = 0;
  std::vector<std::pair<NodeId, bool>> told_;
  Pace reminders_;
};

}  // namespace sluice::node
