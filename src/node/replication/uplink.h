// Sends what is meant for the leader up the tree, this node's own and that of the nodes below it in
// one message. It keeps nothing: whoever needs something to arrive sends it again.
#pragma once

#include "node/replication/feed.h"

namespace sluice::node {

class Uplink {
 public:
  Uplink(const Self& self, const core::Overview& state, Peers& peers, const Feed& feed);

  // Batches leave as soon as they may. All else goes along with them, or at the next Tick.
  void Send(wire::Propose batch);
  void Send(wire::Heartbeat heartbeat) { waiting_.heartbeats.push_back(std::move(heartbeat)); }
  void Send(wire::Report report) { waiting_.reports.push_back(std::move(report)); }
  void Relay(NodeId from, wire::Upward upward);
  void Tick();

 private:
  void Flush();

  const Self& self_;
  const core::Overview& state_;
  Peers& peers_;
  const Feed& feed_;
  wire::Upward waiting_;
  Flusher flusher_;
};

}  // namespace sluice::node
