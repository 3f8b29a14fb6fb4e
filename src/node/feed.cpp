#include "node/feed.h"

namespace sluice::node {
namespace {

// 1,000 nodes are three hops from the leader.
constexpr NodeId kFanOut = 16;

constexpr Duration kInTouchFor = 1s;  // Longer than an election.
constexpr Duration kUpstreamPatience = 250ms;
constexpr Duration kBypassFor = 5s;
constexpr Duration kRenewalPeriod = 500ms;
constexpr Duration kSubscriptionLasts = 3s;
constexpr Duration kComplaintPeriod = 50ms;
constexpr Duration kSnapshotPeriod = 1s;

}  // namespace

Feed::Feed(const Self& self, Peers& peers, consensus::Host& replica)
    : self_(self), peers_(peers), replica_(replica) {}

bool Feed::InTouch() const { return heard_at_ > self_.loop.Now() - kInTouchFor; }

bool Feed::Current() const { return current_at_ > self_.loop.Now() - kInTouchFor; }

void Feed::Publish(LogIndex index, ByteView entry) {
  recent_.push_back(Peers::Prepare(wire::Entry{index, {entry.begin(), entry.end()}}));
  recent_bytes_ += recent_.back().capacity();
  for (auto& [node, subscriber] : subscribers_) {
    if (subscriber.next != index) continue;
    peers_.SendPrepared(node, recent_.back());
    ++subscriber.next;
  }
  while (recent_bytes_ > self_.info.ledger_bytes / 8) {
    recent_bytes_ -= recent_.front().capacity();
    recent_.pop_front();
  }
}

void Feed::Restart() {
  recent_.clear();
  recent_bytes_ = 0;
  for (auto& [node, subscriber] : subscribers_) CatchUp(node, subscriber);
}

void Feed::Pulse(std::uint64_t term) {
  Receive(self_.id(),
          {term, pulse_.serial + 1, self_.id(), self_.info.control, replica_.Applied()});
}

void Feed::Greet(NodeId node) {
  if (InTouch() && node != self_.id()) peers_.Send(node, pulse_);
}

void Feed::Receive(NodeId from, const wire::Pulse& pulse) {
  const Instant now = self_.loop.Now();
  const std::pair age(pulse.term, pulse.serial);
  // Word of this node's own leadership from elsewhere is about an earlier process.
  if (pulse.term < pulse_.term || (pulse.leader == self_.id() && from != self_.id())) return;
  if (age > std::pair(pulse_.term, pulse_.serial)) {
    if (pulse.term != pulse_.term) {
      peers_.Learn(pulse.leader, pulse.address);
      upstream_heard_at_ = now;
      bypass_parent_until_ = {};
    }
    pulse_ = pulse;
    heard_at_ = now;
    if (BestUpstream() != upstream_) Subscribe(true);
  }
  if (from == upstream_) upstream_heard_at_ = now;
  if (replica_.Applied() < pulse.index) {
    if (from == upstream_ && complaints_.Due(now, kComplaintPeriod)) Subscribe(true);
    return;
  }
  if (age <= forwarded_) return;
  forwarded_ = age;
  current_at_ = now;
  const Bytes prepared = Peers::Prepare(pulse);
  for (const auto& [node, subscriber] : subscribers_) peers_.SendPrepared(node, prepared);
}

void Feed::Receive(NodeId from, const wire::Subscribe& subscription) {
  const auto [entry, added] = subscribers_.try_emplace(from);
  Subscriber& subscriber = entry->second;
  subscriber.renewed_at = self_.loop.Now();
  // What it thinks it missed may only be on its way.
  if (added || (subscription.missed_some && peers_.UnsentBytes(from) < kMiB / 16)) {
    subscriber.next = subscription.applied + 1;
  }
  CatchUp(from, subscriber);
}

void Feed::Receive(NodeId from, const wire::Entry& entry) {
  if (from == upstream_) upstream_heard_at_ = self_.loop.Now();
  // Index 1 is the founding snapshot, so an empty replica can apply nothing.
  if (entry.index == replica_.Applied() + 1 && entry.index > consensus::kGenesisIndex) {
    replica_.Apply(entry.index, entry.entry);
  } else if (entry.index > replica_.Applied() && from == upstream_ &&
             complaints_.Due(self_.loop.Now(), kComplaintPeriod)) {
    Subscribe(true);
  }
}

void Feed::Receive(NodeId /*from*/, const wire::Snapshot& snapshot) {
  replica_.Restore(snapshot.snapshot);
}

void Feed::Tick() {
  const Instant now = self_.loop.Now();
  std::erase_if(subscribers_, [&](const auto& entry) {
    return now - entry.second.renewed_at > kSubscriptionLasts;
  });
  if (upstream_ != leader() && now - upstream_heard_at_ > kUpstreamPatience) {
    bypass_parent_until_ = now + kBypassFor;
  }
  const bool moved = BestUpstream() != upstream_;
  if (moved || renewals_.Due(now, kRenewalPeriod)) Subscribe(moved);
}

NodeId Feed::BestUpstream() const {
  const bool direct = self_.id() < kFanOut || leader() == self_.id() || leader() == kNoNode ||
                      self_.loop.Now() < bypass_parent_until_;
  return direct ? leader() : self_.id() / kFanOut - 1;
}

void Feed::Subscribe(bool missed_some) {
  if (BestUpstream() != upstream_) upstream_heard_at_ = self_.loop.Now();
  upstream_ = BestUpstream();
  if (upstream_ == kNoNode || upstream_ == self_.id()) return;
  peers_.Send(upstream_, wire::Subscribe{replica_.Applied(), missed_some});
}

void Feed::CatchUp(NodeId node, Subscriber& subscriber) {
  const LogIndex end = replica_.Applied() + 1;
  if (subscriber.next >= end) return;
  if (end - subscriber.next <= recent_.size()) {
    for (; subscriber.next < end; ++subscriber.next) {
      peers_.SendPrepared(node, recent_[recent_.size() - (end - subscriber.next)]);
    }
  } else if (subscriber.snapshots.Due(self_.loop.Now(), kSnapshotPeriod)) {
    peers_.Send(node, wire::Snapshot{replica_.Snapshot()});
    subscriber.next = end;
  }
}

}  // namespace sluice::node
