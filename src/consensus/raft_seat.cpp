#include "consensus/raft_seat.h"

#include <algorithm>

#include "base/periods.h"

namespace sluice::consensus {
namespace {

// Voters that distrust the leader campaign in turns, so as not to split the vote. They count the
// turns from its last message, which they all got at about the same time. A turn outlasts a tick.
constexpr Duration kCampaignTurn = kTickPeriod * 3 / 2;
// On a path too slow for such turns, the election timeout takes over.
constexpr int kMaxEarlyCampaigns = 3;

bool TwoAreAMajority(const Membership& membership) {
  return Majority(std::ranges::count_if(membership, &Server::votes)) == 2;
}

}  // namespace

RaftSeat::RaftSeat(NodeId self, LogFile& file, Host& host, std::uint64_t seed, const Instant& now)
    : self_(self), file_(file), log_(file.log()), host_(host), now_(now), random_(seed) {
  Vacate();
}

SeatId RaftSeat::DrawSeat(NodeId node) {
  return (random_() | 1U) << std::numeric_limits<NodeId>::digits | node;
}

void RaftSeat::Vacate() {
  seat_ = DrawSeat(self_);
  leader_ = {};
  may_excuse_ = false;
  Occupy(Log());
}

void RaftSeat::Occupy(const Log& log) {
  live_ = !log.empty();
  raft_.emplace(seat_, file_.term(), log, static_cast<unsigned>(random_()), now_);
  followers_.clear();
}

bool RaftSeat::Start(Snapshot snapshot, std::vector<Entry> entries) {
  Check(!live_, "only an empty seat is given a log");
  if (!file_.Replace(std::move(snapshot), std::move(entries))) return false;
  Occupy(log_);
  return true;
}

void RaftSeat::Campaign() {
  raft_->Hurry();
  Tick();
}

void RaftSeat::Distrust(NodeId leader) {
  const Duration silence = now_ - leader_heard_;
  if (!live_ || raft_->leader() || silence < kLeastDistrusted) return;
  distrusts_leader_ = true;
  std::vector<SeatId> heirs = VotersOf(log_.membership());
  std::erase_if(heirs, [leader](SeatId seat) { return NodeOf(seat) == leader; });
  if (heirs.empty() || heirs[silence / kCampaignTurn % heirs.size()] != seat_ ||
      now_ - campaigned_at_ < kCampaignTurn || early_campaigns_ == kMaxEarlyCampaigns) {
    return;
  }
  ++early_campaigns_;
  campaigned_at_ = now_;
  raft_->Hurry();
}

void RaftSeat::Excuse(NodeId leader, Duration up_to) {
  const Duration silence = now_ - leader_heard_;
  if (!live_ || !may_excuse_ || NodeOf(leader_.first) != leader ||
      leader_.second != raft_->term() || silence < kLeastDistrusted || silence > up_to) {
    return;
  }
  excused_at_ = now_;
  distrusts_leader_ = false;
  raft_->PutOffElection();
}

void RaftSeat::NoteWordFrom(NodeId node) {
  if (NodeOf(leader_.first) == node) may_excuse_ = false;
}

void RaftSeat::HearPartOfMessage(NodeId from) {
  const auto [leader, term] = leader_;
  if (leader == 0 || NodeOf(leader) != from || term != raft_->term()) return;
  HearLeader();
  raft_->PutOffElection();
  Send(host_, from, RaftMessage{seat_, leader, term, AppendReply{}});
}

void RaftSeat::HearLeader() {
  leader_heard_ = now_;
  may_excuse_ = true;
  distrusts_leader_ = false;
  early_campaigns_ = 0;
}

bool RaftSeat::Led() const { return raft_->leader() || now_ - leader_heard_ < kLoyalty; }

bool RaftSeat::Leading() const {
  return raft_->leader() && log_.PositionOf(log_.committed()).term == raft_->term() &&
         now_ >= handing_over_until_;
}

Duration RaftSeat::Silence(SeatId seat) const {
  const auto follower = followers_.find(seat);
  return follower == followers_.end() ? Duration::zero() : now_ - follower->second.heard;
}

void RaftSeat::Receive(RaftMessage message, std::vector<Entry> entries) {
  if (message.to != seat_) return;
  const bool current = message.term >= raft_->term();
  auto* const append = std::get_if<Append>(&message.body);
  auto* const snapshot = std::get_if<Snapshot>(&message.body);
  if (current && (append != nullptr || snapshot != nullptr)) {
    leader_ = {message.from, message.term};
    HearLeader();
  }
  if (current && append != nullptr && !SkipCompacted(*append, entries)) return;
  if (snapshot != nullptr && live_ && snapshot->base.index <= log_.committed()) return;
  if (auto* request = std::get_if<VoteRequest>(&message.body)) {
    const bool excuses = may_excuse_ && now_ - excused_at_ < kLoyalty;
    request->forced |= (!Led() && !excuses) || distrusts_leader_;
  }
  if (const auto follower = followers_.find(message.from);
      follower != followers_.end() && std::holds_alternative<AppendReply>(message.body)) {
    follower->second.heard = now_;
  }

  Libraft::Effects effects = raft_->Receive(message, entries);
  file_.RaiseTerm(raft_->term());
  if (effects.install) {
    Check(snapshot != nullptr, "only a snapshot is installed");
    Install(std::move(*snapshot));
  } else if (effects.append_from != 0 && append == nullptr) {
    Submit(std::move(effects), {});
  } else {
    const bool appends = effects.append_from != 0;
    if (appends) {
      const LogIndex kept = effects.append_from - 1;
      const bool undoes_change = log_.LastChange() > kept;
      file_.DropAfter(kept);
      for (Entry& entry : std::span(entries).subspan(kept - append->previous.index)) {
        file_.Append(std::move(entry));
      }
      if (undoes_change || log_.LastChange() > kept) raft_->Follow(log_.membership());
    }
    Perform(std::move(effects));
    if (appends && CommitsWith(message.from, message.term)) ApplyThrough(log_.last().index);
  }
  Settle();
}

bool RaftSeat::CommitsWith(SeatId leader, Term term) const {
  if (!live_ || log_.last().term != term || log_.LastChange() > log_.committed()) return false;
  const auto is_of_the_two = [&](const Server& server) {
    return server.role == Role::kVoter && (server.seat == leader || server.seat == seat_);
  };
  return TwoAreAMajority(log_.membership()) &&
         std::ranges::count_if(log_.membership(), is_of_the_two) == 2;
}

void RaftSeat::ApplyThrough(LogIndex last) {
  file_.NoteCommitted(last);
  for (LogIndex applied = host_.Applied(); applied >= log_.base().index && applied < last;
       ++applied) {
    host_.Apply(applied + 1, log_.After(applied).front().data);
  }
}

// What was compacted is committed, so it matches any current leader's log. False if it does not.
bool RaftSeat::SkipCompacted(Append& append, std::vector<Entry>& entries) const {
  const Position base = log_.base();
  if (!live_ || append.previous.index >= base.index) return true;
  const std::size_t skipped = std::min(entries.size(), base.index - append.previous.index);
  entries.erase(entries.begin(), entries.begin() + static_cast<std::ptrdiff_t>(skipped));
  append.previous = base;
  return entries.empty() || entries.front().term >= base.term;
}

void RaftSeat::Install(Snapshot snapshot) {
  if (!file_.Replace(std::move(snapshot), {})) return Vacate();
  live_ = true;
  Perform(raft_->Installed(log_));
}

void RaftSeat::Tick() {
  raft_->AllowForSnapshots(DeliveryAllowance(file_.state_bytes()));
  Perform(raft_->Tick());
  Settle();
}

void RaftSeat::Propose(ByteView data) {
  Submit(raft_->Submit(), {.data = {data.begin(), data.end()}});
  Settle();
}

void RaftSeat::Change(Membership membership) {
  Libraft::Effects effects = raft_->SubmitChange(membership);
  Submit(std::move(effects), {.membership = std::move(membership)});
  Settle();
}

// The message follows the last entries sent, so the successor will have them unless some are lost.
void RaftSeat::HandOver(SeatId successor) {
  handing_over_until_ = now_ + kElectionTimeout;
  Send(host_, NodeOf(successor),
       RaftMessage{seat_, successor, raft_->term(), TakeOver{log_.last()}});
}

void RaftSeat::Submit(Libraft::Effects effects, Entry entry) {
  entry.term = raft_->term();
  file_.Append(std::move(entry));
  TrackFollowers();
  Perform(std::move(effects));
}

void RaftSeat::Perform(Libraft::Effects effects) {
  file_.RaiseTerm(raft_->term());
  // Followers can be writing while the leader does, unless they count on its copy: see CommitsWith.
  if (raft_->leader() && !TwoAreAMajority(log_.membership())) {
    Transmit(std::exchange(effects.messages, {}));
  }
  if (live_ && !file_.Save()) return Vacate();
  Transmit(std::move(effects.messages));
  if (effects.append_from != 0) Transmit(raft_->Stored(log_.last().index).messages);
}

void RaftSeat::Transmit(std::vector<Libraft::Outgoing> messages) {
  for (Libraft::Outgoing& outgoing : messages) {
    RaftMessage& message = outgoing.message;
    if (std::holds_alternative<Snapshot>(message.body)) {
      SendSnapshot(std::move(message));
      continue;
    }
    Entries entries;
    if (auto* append = std::get_if<Append>(&message.body)) {
      // The library does not see that an empty follower needs the snapshot at index 1.
      if (append->previous.index == 0) {
        SendSnapshot(message);
        append->previous = log_.base();
      }
      entries = EntriesFor(message.to, append->previous.index, outgoing.entries);
    }
    const NodeId to = NodeOf(message.to);
    Send(host_, to, std::move(message), entries);
  }
}

// The library repeats what a late follower has not confirmed, which would make it later still.
Entries RaftSeat::EntriesFor(SeatId seat, LogIndex after, std::size_t count) {
  if (Silence(seat) >= kAbsence) return {};
  if (const auto follower = followers_.find(seat); follower != followers_.end()) {
    LogIndex& sent_through = follower->second.sent_through;
    if (after < sent_through && host_.Backlogged(NodeOf(seat))) return {};
    if (count > 0) sent_through = std::max(sent_through, after + count);
  }
  return log_.After(after).first(count);
}

// It stands at the commit index, not the base, so it never has less than the inherited log that it
// replaces.
void RaftSeat::SendSnapshot(RaftMessage message) {
  Follower& follower = followers_[message.to];
  if (now_ < follower.snapshot_due || Silence(message.to) >= kAbsence) return;
  const Snapshot& snapshot = message.body.emplace<Snapshot>(file_.SnapshotAt(log_.committed()));
  follower.snapshot_due = now_ + DeliveryAllowance(snapshot.state.size());
  const NodeId to = NodeOf(message.to);
  Send(host_, to, std::move(message));
}

void RaftSeat::Settle() {
  if (raft_->leader()) distrusts_leader_ = false;
  if (!raft_->leader()) {
    followers_.clear();
    handing_over_until_ = {};
  } else if (log_.last().term < raft_->term()) {
    Submit(raft_->Submit(), {});  // Earlier terms' entries commit only behind one of this term.
  }
  if (!live_) return;
  file_.Commit(raft_->committed());
  ApplyThrough(log_.committed());
  if (file_.CompactIfDue()) raft_->Compacted(log_.base());
}

void RaftSeat::TrackFollowers() {
  if (!followers_.empty() && log_.LastChange() < log_.last().index) return;
  std::map<SeatId, Follower> followers;
  for (const Server& server : log_.membership()) {
    if (server.seat == seat_) continue;
    const auto known = followers_.find(server.seat);
    followers[server.seat] = known == followers_.end() ? Follower{now_} : known->second;
  }
  followers_ = std::move(followers);
}

}  // namespace sluice::consensus
