#include "node/replication/uplink.h"

namespace sluice::node {
namespace {

// Between messages, so that a busy relay has something to merge. It is half the gap between the
// leader's entries, which the batches must wait for anyway.
constexpr Duration kGapPerNode = 5us;

template <class T>
void MoveAll(std::vector<T>& from, std::vector<T>& to) {
  std::ranges::move(from, std::back_inserter(to));
}

}  // namespace

Uplink::Uplink(const Self& self, const core::Overview& state, Peers& peers, const Feed& feed)
    : self_(self), state_(state), peers_(peers), feed_(feed), flusher_(self.loop, [this] {
        Flush();
      }) {}

void Uplink::Send(wire::Propose batch) {
  waiting_.batches.push_back(std::move(batch));
  flusher_.Held() ? flusher_.Soon() : Flush();
}

void Uplink::Relay(NodeId from, wire::Upward upward) {
  // A higher node takes this one for the leader. What it sent could come back to it, for ever.
  if (from >= self_.id()) return;
  MoveAll(upward.batches, waiting_.batches);
  MoveAll(upward.heartbeats, waiting_.heartbeats);
  MoveAll(upward.reports, waiting_.reports);
  if (!waiting_.batches.empty()) flusher_.Soon();
}

void Uplink::Tick() {
  if (waiting_.batches.empty()) Flush();
}

void Uplink::Flush() {
  if (waiting_.batches.empty() && waiting_.heartbeats.empty() && waiting_.reports.empty()) return;
  if (!waiting_.batches.empty()) flusher_.HoldFor(kGapPerNode * state_.NodeCount());
  peers_.Send(feed_.upstream(), std::exchange(waiting_, {}));
}

}  // namespace sluice::node
