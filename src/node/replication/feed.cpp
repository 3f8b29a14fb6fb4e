#include "node/replication/feed.h"

namespace sluice::node {
namespace {

// Queued for one subscriber. The rest waits in the list of recent entries, which all of them share.
constexpr std::size_t kWindowBytes = 256 * kKiB;

constexpr Duration kDetourLasts = 10s;
constexpr Duration kLeaderProvesItself = 3s;
constexpr Duration kRefetchPeriod = 50ms;
constexpr Duration kSnapshotPeriod = 1s;

}  // namespace

Feed::Feed(const Self& self, const core::Overview& state, Peers& peers, consensus::Host& replica,
           std::function<void(NodeId)> herald)
    : self_(self),
      state_(state),
      peers_(peers),
      replica_(replica),
      herald_(std::move(herald)),
      tree_(state, self.cluster.founders.size(), self.tree, {}) {}

void Feed::Publish(LogIndex index, ByteView entry) {
  recent_.push_back(
      Peers::Prepare(wire::Entry{index, {entry.begin(), entry.end()}, state_.outcomes_hash}));
  recent_bytes_ += recent_.back().capacity();
  for (auto& [node, subscriber] : subscribers_) CatchUp(node, subscriber, index);
  while (recent_bytes_ > self_.info.ledger_bytes / 8) {
    recent_bytes_ -= recent_.front().capacity();
    recent_.pop_front();
  }
  NoteProgress(index);
}

std::optional<std::vector<Bytes>> Feed::EntriesAfter(LogIndex index) const {
  const LogIndex count = replica_.Applied() - index;
  if (count > recent_.size()) return std::nullopt;
  std::vector<Bytes> entries;
  for (std::size_t place = recent_.size() - count; place < recent_.size(); ++place) {
    auto message = Decode<wire::ControlMessage>(recent_[place]).value();
    entries.push_back(std::move(std::get<wire::Entry>(std::get<wire::PeerMessage>(message)).entry));
  }
  return entries;
}

void Feed::Restart() {
  recent_.clear();
  recent_bytes_ = 0;
  // A node without a ledger listens to every founding, and may have heard of another's leader.
  if (pulse_.founding != state_.founding()) ForgetLeader();
  NoteProgress(replica_.Applied());
}

void Feed::AllowForRestore(const wire::Pulse& pulse) {
  if (pulse.term >= pulse_.term || InTouch() || pulse.founding != pulse_.founding) return;
  // A pulse may also be late, or of a leader that has yet to step down.
  const Instant now = self_.loop.Now();
  const bool has_paused = now - std::exchange(lower_term_.heard_at, now) > kLeaderProvesItself / 2;
  if (lower_term_.term != pulse.term || has_paused) lower_term_ = {pulse.term, now, now};
  if (now - lower_term_.since >= kLeaderProvesItself) ForgetLeader();
}

void Feed::ForgetLeader() {
  pulse_ = {};
  forwarded_ = {};
  heard_at_ = current_at_ = std::nullopt;
  catching_up_to_.reset();
}

void Feed::GoBack() {
  subscribers_.clear();
  Restart();
  Subscribe(true);
}

void Feed::Pulse(std::uint64_t term, const wire::Shunning& shunning, wire::Lifeline lifeline,
                 std::vector<NodeId> unheard) {
  Receive(self_.id(), {.term = term,
                       .serial = pulse_.serial + 1,
                       .leader = self_.id(),
                       .address = self_.info.control,
                       .index = replica_.Applied(),
                       .shunning = shunning,
                       .outcomes_hash = state_.outcomes_hash,
                       .founding = state_.founding(),
                       .era = state_.era,
                       .salvaged_into = state_.salvaged_into,
                       .lifeline = std::move(lifeline),
                       .unheard = std::move(unheard),
                       .lent_bytes = state_.lent_bytes()});
}

void Feed::Greet(NodeId node) {
  if (!InTouch() || node == self_.id()) return;
  wire::Pulse greeting = pulse_;
  greeting.sent = 0;
  greeting.route = route();
  peers_.Send(node, greeting);
}

void Feed::SendToSubscribers(const wire::PeerMessage& message) {
  for (const auto& [node, subscriber] : subscribers_) peers_.Send(node, message);
}

void Feed::LeaveBranch() { Detour(tree_.DetourOffBranch(self_.id(), detours_)); }

void Feed::Detour(std::uint64_t detours) {
  detours_ = detours;
  detour_at_ = upstream_heard_at_ = self_.loop.Now();
}

void Feed::Receive(NodeId from, const wire::Pulse& pulse) {
  const Instant now = self_.loop.Now();
  const std::pair age(pulse.term, pulse.serial);
  // Word of this node's own leadership from elsewhere is about an earlier process.
  if (pulse.term < pulse_.term || (pulse.leader == self_.id() && from != self_.id())) return;
  if (age > newest_pulse()) {
    if (pulse.term != pulse_.term) {
      peers_.Learn(pulse.leader, pulse.address);
      upstream_heard_at_ = now;
      detours_ = 0;
    }
    if (std::exchange(pulse_, pulse).shunning.version != pulse.shunning.version) Replant();
    heard_at_ = now;
    catching_up_to_ = catching_up_to_.value_or(pulse.index);
    NoteProgress(replica_.Applied());
    if (BestUpstream() != upstream_) Subscribe(true);
  }
  if (from == upstream_) {
    upstream_heard_at_ = now;
    upstream_route_ = pulse.route;
    if (replica_.Applied() < pulse.sent && refetches_.Due(now, kRefetchPeriod)) Subscribe(true);
  }
  // Only an upstream's pulses are passed on, so that a subscriber of a starved node moves away.
  if (age <= forwarded_ || (from != upstream_ && from != self_.id())) return;
  forwarded_ = age;
  wire::Pulse onward = pulse;
  onward.route = route();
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
             refetches_.Due(self_.loop.Now(), kRefetchPeriod)) {
    Subscribe(true);
  }
}

void Feed::Receive(NodeId /*from*/, const wire::Snapshot& snapshot) {
  replica_.Restore(snapshot.snapshot);
}

void Feed::HearPartOfMessage() {
  upstream_heard_at_ = self_.loop.Now();
  if (InTouch()) heard_at_ = upstream_heard_at_;
}

void Feed::Tick() {
  const Instant now = self_.loop.Now();
  const Timeouts timeouts(state_);
  DiscountOwnStall(now);
  std::erase_if(subscribers_, [&](const auto& entry) {
    return now - entry.second.renewed_at > timeouts.subscription;
  });
  for (auto& [node, subscriber] : subscribers_) CatchUp(node, subscriber, replica_.Applied());
  if (tree_version_ != state_.map_version) Replant();
  if (now - upstream_heard_at_ > timeouts.upstream || peers_.FailedSince(upstream_, now)) {
    Detour(detours_ + 1);
  } else if (now - detour_at_ > kDetourLasts) {
    detours_ = 0;
  }
  const bool moved = BestUpstream() != upstream_;
  if (moved || renewals_.Due(now, kSubscriptionPeriod)) Subscribe(moved);
}

// What the others have sent meanwhile may be unread.
void Feed::DiscountOwnStall(Instant now) {
  const Duration stall = now - std::exchange(ticked_at_, now).value_or(now) - kPulsePeriod;
  if (stall <= 0s) return;
  upstream_heard_at_ = std::min(upstream_heard_at_ + stall, now);
  for (auto& [node, subscriber] : subscribers_) {
    subscriber.renewed_at = std::min(subscriber.renewed_at + stall, now);
  }
}

bool Feed::Lately(std::optional<Instant> moment) const {
  return moment > self_.loop.Now() - Timeouts(state_).in_touch;
}

NodeId Feed::BestUpstream() const {
  if (leader() == kNoNode || (leader() == self_.id() && InTouch())) return leader();
  const NodeId above = tree_.Above(self_.id(), detours_);
  return above != kNoNode ? above : leader();
}

void Feed::Replant() {
  tree_ = Tree(state_, self_.cluster.founders.size(), self_.tree, shunning());
  tree_version_ = state_.map_version;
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
      !subscriber.snapshots.Due(self_.loop.Now(), kSnapshotPeriod + Timeouts(state_).slack)) {
    return;
  }
  snapshot_to_ = node;
  if (herald_) herald_(node);
  peers_.Send(node, wire::Snapshot{replica_.Snapshot()});
  subscriber.next = end;
}

}  // namespace sluice::node
