// What a node does while it leads, for one term: it merges the nodes' batches into log entries,
// keeps the feed alive, and acts on what the warden and the SlowNodePolicy find.
#pragma once

#include <deque>

#include <boost/circular_buffer.hpp>

#include "node/health/outreach.h"
#include "node/health/slow_node_policy.h"
#include "node/history/log_clock.h"
#include "node/leader/catalog_policy.h"
#include "node/leader/commit_timer.h"
#include "node/leader/logged_bodies.h"
#include "node/leader/warden.h"
#include "node/replication/proposer.h"

namespace sluice::node {

class Leader {
 public:
  Leader(const Self& self, const core::State& state, consensus::Member& member, Peers& peers,
         Feed& feed, Proposer& proposer, const StepTimer& step_timer, Outreach& outreach,
         const LogClock& clock);

  [[nodiscard]] std::uint64_t term() const { return term_; }

  void Receive(wire::Upward upward);
  void Receive(NodeId watcher, wire::Complaints complaints);
  // An entry was committed, so there may be room for another.
  void FlushSoon();
  void OnChanges(const core::Changes& changes);
  // Before the first Tick. See Warden::Inherit.
  void Inherit(const wire::Clocks& clocks, Duration age) { warden_.Inherit(clocks, age); }
  void Tick();

 private:
  void Take(wire::Propose proposal);
  void Flush();
  void Pulse();
  [[nodiscard]] std::vector<NodeId> VoterNodes() const;
  void CallOnTheSilent();
  void ReviewHealth();
  [[nodiscard]] std::vector<NodeId> SilentFor(Duration period) const;
  void Review();
  void Log(std::vector<core::Command> verdicts);
  void Steer();
  [[nodiscard]] bool IsTooSlowForOffice(NodeId node) const;

  const Self& self_;
  const core::Overview& state_;
  consensus::Member& member_;
  Peers& peers_;
  Feed& feed_;
  Proposer& proposer_;
  const StepTimer& step_timer_;
  Outreach& outreach_;
  const LogClock& clock_;
  std::uint64_t term_;
  Warden warden_;
  CatalogPolicy catalogs_;
  SlowNodePolicy slow_nodes_;
  std::deque<Bytes> batches_;
  std::map<NodeId, boost::circular_buffer<Token>> taken_;  // Each node's last few batches.
  LoggedBodies bodies_;
  CommitTimer commits_;
  Flusher flusher_;
  bool review_in_flight_ = false;
  Instant ticked_at_;
  Instant sending_until_;  // A large batch, which would make any leader look slow.
  Pace pulses_;
  Pace greetings_;
  Pace reviews_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
