#include "node/feed.h"

namespace sluice::node {
namespace {

// Up to this many nodes all take the feed from the leader. 1,000 are at most four hops from it.
constexpr std::size_t kFlatNodes = 16;
constexpr std::size_t kFanOut = 6;
// Queued for one subscriber. The rest waits in the list of recent entries, which all of them share.
constexpr std::size_t kWindowBytes = 256 * kKiB;

constexpr Duration kInTouchFor = 1s;  // Longer than an election.
constexpr Duration kUpstreamPatience = 250ms;
constexpr Duration kDetourLasts = 10s;
constexpr Duration kRenewalPeriod = 500ms;
constexpr Duration kSubscriptionLasts = 3s;
constexpr Duration kComplaintPeriod = 50ms;
constexpr Duration kSnapshotPeriod = 1s;

}  // namespace

Feed::Feed(const Self& self, const core::State& state, Peers& peers, consensus::Host& replica)
    : self_(self), state_(state), peers_(peers), replica_(replica) {}

bool Feed::InTouch() const {
  return heard_at_ > self_.loop.Now() - kInTouchFor - 2 * SlackFor(state_);
}

bool Feed::Current() const {
  return current_at_ > self_.loop.Now() - kInTouchFor - 2 * SlackFor(state_);
}

void Feed::Publish(LogIndex index, ByteView entry) {
  recent_.push_back(Peers::Prepare(wire::Entry{index, {entry.begin(), entry.end()}}));
  recent_bytes_ += recent_.back().capacity();
  for (auto& [node, subscriber] : subscribers_) CatchUp(node, subscriber, index);
  while (recent_bytes_ > self_.info.ledger_bytes / 8) {
    recent_bytes_ -= recent_.front().capacity();
    recent_.pop_front();
  }
  NoteProgress(index);
}

void Feed::Restart() {
  recent_.clear();
  recent_bytes_ = 0;
  NoteProgress(replica_.Applied());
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
      detours_ = 0;
    }
    pulse_ = pulse;
    pulse_.sent = 0;
    heard_at_ = now;
    catching_up_to_ = catching_up_to_.value_or(pulse.index);
    NoteProgress(replica_.Applied());
    if (BestUpstream() != upstream_) Subscribe(true);
  }
  if (from == upstream_) {
    upstream_heard_at_ = now;
    if (replica_.Applied() < pulse.sent && complaints_.Due(now, kComplaintPeriod)) Subscribe(true);
  }
  // Only an upstream's pulses are passed on, so that a subscriber of a starved node moves away.
  if (age <= forwarded_ || (from != upstream_ && from != self_.id())) return;
  forwarded_ = age;
  wire::Pulse onward = pulse;
  for (const auto& [node, subscriber] : subscribers_) {
    onward.sent = subscriber.next - 1;
    peers_.Send(node, onward);
  }
}

void Feed::Receive(NodeId from, const wire::Subscribe& subscription) {
  if (subscription.leaving) {
    subscribers_.erase(from);
    return;
  }
  const auto [entry, added] = subscribers_.try_emplace(from);
  Subscriber& subscriber = entry->second;
  subscriber.renewed_at = self_.loop.Now();
  // What it thinks it missed may only be on its way.
  if (added || (subscription.missed_some && peers_.UnsentBytes(from) < kWindowBytes)) {
    subscriber.next = subscription.applied + 1;
  }
  subscriber.next = std::max(subscriber.next, subscription.applied + 1);
  CatchUp(from, subscriber, replica_.Applied());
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
  const Duration slack = SlackFor(state_);
  std::erase_if(subscribers_, [&](const auto& entry) {
    return now - entry.second.renewed_at > kSubscriptionLasts + slack;
  });
  for (auto& [node, subscriber] : subscribers_) CatchUp(node, subscriber, replica_.Applied());
  if (now - upstream_heard_at_ > kUpstreamPatience + slack) {
    ++detours_;
    detour_at_ = upstream_heard_at_ = now;
  } else if (now - detour_at_ > kDetourLasts) {
    detours_ = 0;
  }
  const bool moved = BestUpstream() != upstream_;
  if (moved || renewals_.Due(now, kRenewalPeriod)) Subscribe(moved);
}

// The tree grows down from the highest ids, since the lowest start as voters. An upstream always
// has a higher id, so there is no cycle. A detour goes to any of those, and not to the leader: when
// the leader hiccups every node takes one, and a thousand subscribers would bring it down for good.
NodeId Feed::BestUpstream() const {
  const std::size_t nodes = std::max(state_.nodes.size(), self_.cluster.founders.size());
  if (nodes <= kFlatNodes || self_.id() + kFanOut >= nodes || leader() == self_.id() ||
      leader() == kNoNode) {
    return leader();
  }
  const std::size_t place = nodes - 1 - self_.id();
  for (std::uint64_t choice = detours_;; ++choice) {
    const std::array<std::uint64_t, 2> key{place, choice};
    const std::size_t above =
        choice == 0 ? place / kFanOut : ChecksumOf(std::as_bytes(std::span(key))) % (place + 1);
    if (above == 0) return leader();
    const std::size_t node = nodes - above;
    if (node >= state_.nodes.size() || !(state_.nodes[node].dead || state_.nodes[node].removed)) {
      return node;
    }
  }
}

void Feed::Subscribe(bool missed_some) {
  const auto tell = [this](const wire::Subscribe& subscription) {
    if (upstream_ != kNoNode && upstream_ != self_.id()) peers_.Send(upstream_, subscription);
  };
  if (const NodeId best = BestUpstream(); best != upstream_) {
    tell({.leaving = true});
    upstream_ = best;
    upstream_heard_at_ = self_.loop.Now();
  }
  tell({replica_.Applied(), missed_some});
}

void Feed::NoteProgress(LogIndex applied) {
  if (!catching_up_to_ || applied < *catching_up_to_) return;
  catching_up_to_.reset();
  current_at_ = heard_at_;
}

void Feed::CatchUp(NodeId node, Subscriber& subscriber, LogIndex applied) {
  const LogIndex end = applied + 1;
  if (subscriber.next >= end) return;
  if (end - subscriber.next <= recent_.size()) {
    for (; subscriber.next < end && peers_.UnsentBytes(node) < kWindowBytes; ++subscriber.next) {
      peers_.SendPrepared(node, recent_[recent_.size() - (end - subscriber.next)]);
    }
    return;
  }
  // One snapshot at a time, for the sake of memory.
  if (applied != replica_.Applied() || peers_.UnsentBytes(node) >= kWindowBytes ||
      peers_.UnsentBytes(snapshot_to_) >= kWindowBytes ||
      !subscriber.snapshots.Due(self_.loop.Now(), kSnapshotPeriod + SlackFor(state_))) {
    return;
  }
  snapshot_to_ = node;
  peers_.Send(node, wire::Snapshot{replica_.Snapshot()});
  subscriber.next = end;
}

}  // namespace sluice::node
