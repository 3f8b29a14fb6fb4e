#include "consensus/refounding.h"

#include <algorithm>

namespace sluice::consensus {
namespace {

constexpr int kRoundTripsToElect = 10;

bool AnyLed(const Testimonies& testimonies) {
  return std::ranges::any_of(testimonies, &Testimony::led);
}

}  // namespace

Refounding::Refounding(RaftSeat& raft_seat, LogFile& file, Host& host, const Instant& now)
    : raft_seat_(raft_seat),
      file_(file),
      log_(file.log()),
      host_(host),
      now_(now),
      canvass_(raft_seat, file, host, now),
      salvage_(canvass_, file, host, now),
      patience_(kLeastPatience) {}

void Refounding::Found(const std::vector<Seat>& voters, ByteView genesis) {
  if (!log_.empty()) return;
  Snapshot snapshot{{1, kGenesisIndex}, {}, {genesis.begin(), genesis.end()}};
  for (const Seat& voter : voters) snapshot.membership.push_back({voter.id, Role::kVoter});
  // The seats were reported by peers.
  if (!ValidImage(snapshot, {}, 1)) return;
  Launch(std::move(snapshot));
}

bool Refounding::Leaderless() const {
  return (!log_.empty() || salvage_.Stranded()) && !raft_seat_.Led();
}

// Every majority must include two logs, or one if there is nobody left to hear from. A founding
// that was cut short may have reached no majority, and has nothing to lose. Voters that are gone
// count as empty: if they run after all, they are too few to commit.
bool Refounding::Quorate(const Testimonies& testimonies) const {
  const Canvass::Roll roll = canvass_.RollOf(testimonies);
  if (roll.silent.empty()) return roll.empty.size() < roll.majority || log_.Unused();
  const bool rest_could_elect =
      roll.silent.size() + roll.majority <= ElectorateOf(log_.membership()).size();
  const std::size_t logs_in_common =
      rest_could_elect && host_.AreGone({roll.silent.begin(), roll.silent.end()}) ? 1 : 2;
  return roll.silent.size() + roll.empty.size() + logs_in_common <= roll.majority;
}

Lack Refounding::Awaited(const Testimonies& testimonies) const {
  if (log_.empty() || host_.InTouch() || Quorate(testimonies)) return {};
  const std::vector<NodeId> silent = canvass_.RollOf(testimonies).silent;
  return {.silent = {silent.begin(), silent.end()}};
}

bool Refounding::NeedsSalvage(const Testimonies& testimonies) const {
  if (salvage_.Lost(testimonies)) return true;
  const Lack awaited = Awaited(testimonies);
  return !awaited.empty() && (host_.AreGone(awaited.silent) || host_.Accepts(awaited));
}

bool Refounding::ShouldCoordinate(const Testimonies& testimonies) const {
  const auto yields = [&](const Testimony& testimony) {
    return CanYieldTo(log_.last(), testimony);
  };
  return now_ >= outranked_until_ && canvass_.Members().contains(canvass_.self()) &&
         canvass_.Foremost(testimonies) && std::ranges::all_of(testimonies, yields) &&
         Quorate(testimonies);
}

Testimonies Refounding::Grants() const {
  Testimonies grants = canvass_.Survey(canvass_.Members());
  std::erase_if(grants, [&](const Testimony& testimony) { return !canvass_.Granted(testimony); });
  return grants;
}

void Refounding::Tick() {
  if (host_.InTouch()) salvage_.StandBack();
  if (!Leaderless()) {
    Forget();
    patience_ = kLeastPatience;
    round_trip_ = {};
  } else if (now_ >= poll_due_) {
    Poll();
  }
}

// Testimonies from before a founding would make its seats look lost, and start another.
void Refounding::Forget() {
  canvass_.Forget();
  salvage_.DismissWitnesses();
  electing_since_.reset();
}

void Refounding::Poll() {
  // After a restart the host is behind, and no leader may come to say how far.
  if (!host_.InTouch()) raft_seat_.ApplyThrough(file_.known_committed());
  round_trip_ = canvass_.RoundTrip().value_or(round_trip_);
  raft_seat_.ExpectRoundTrip(round_trip_);
  const Testimonies testimonies = canvass_.Survey(canvass_.Members());
  const bool left_out = AnyLed(testimonies) && now_ - canvass_.forgotten_at() > kLeastPatience;
  poll_due_ = now_ + (left_out ? kSlowPollInterval : kPollInterval);
  for (const Testimony& testimony : testimonies) file_.Witness(testimony.committed);
  if (!file_.Save()) return;

  std::vector<SeatId> unfounded;
  for (const Testimony& testimony : testimonies) {
    if (canvass_.Seated(testimony) && !testimony.live) unfounded.push_back(testimony.seat);
  }
  if (!unfounded.empty() && now_ >= offer_due_) Offer(unfounded);

  if (NeedsSalvage(testimonies) && canvass_.Foremost(testimonies) && now_ >= outranked_until_) {
    if (std::optional<Snapshot> salvaged = salvage_.Pursue()) Launch(std::move(*salvaged));
  } else {
    salvage_.DismissWitnesses();
    if (salvage_.Proposed()) canvass_.Withdraw();
    Consider(testimonies);
  }
  const Inquire inquire{now_.time_since_epoch()};
  Message question = inquire;
  if (canvass_.Coordinating()) question = Renounce{canvass_.ballot(), log_.last(), inquire};
  const std::set<NodeId>& witnesses = salvage_.witnesses();
  for (const NodeId node : witnesses.empty() ? canvass_.Members() : witnesses) {
    if (node != canvass_.self()) Send(host_, node, question);
  }
  for (const NodeId node : salvage_.bystanders()) Send(host_, node, inquire);
}

void Refounding::Consider(const Testimonies& testimonies) {
  // Even with enough grants it gives way to a longer log. Two members could otherwise found in
  // turn for ever, each with seats that had just been promised to the other.
  if (!ShouldCoordinate(testimonies)) {
    if (canvass_.Coordinating()) canvass_.Withdraw();
    return electing_since_.reset();
  }
  if (canvass_.Coordinating()) {
    if (const Testimonies grants = Grants(); Quorate(grants)) return Complete(grants);
    Testimonies willing = testimonies;
    std::erase_if(willing,
                  [&](const Testimony& testimony) { return !canvass_.Willing(testimony); });
    if (Quorate(willing)) return;
    canvass_.Withdraw();
  }

  const auto seated =
      std::ranges::count_if(testimonies, [&](auto& one) { return canvass_.Seated(one); });
  if (std::cmp_greater_equal(seated, Majority(VotersOf(log_.membership()).size()))) {
    if (!electing_since_) electing_since_ = now_;
    if (now_ - *electing_since_ < patience_ + kRoundTripsToElect * round_trip_) return;
    patience_ = std::min(2 * patience_, kMostPatience);
  }
  electing_since_.reset();
  canvass_.Propose(std::ranges::max(testimonies, {}, &Testimony::term).term + 1);
}

// A member that cannot write stays silent, so that nobody waits for it to coordinate.
void Refounding::OnInquire(NodeId from, Inquire inquire) {
  if (from < canvass_.self()) salvage_.StandBack();
  if (!file_.Save()) return;
  Testimony testimony = canvass_.OwnTestimony();
  testimony.answers = inquire;
  Send(host_, from, testimony);
}

void Refounding::OnRenounce(NodeId from, const Renounce& renounce) {
  // It may be a node that this member's shorter log does not name, and so never asks. Or one
  // that its state calls dead or removed. Two salvages would undo each other's grants for ever.
  const bool wins_tie =
      StartsEra(renounce.ballot) && renounce.last == log_.last() && from < canvass_.self();
  if (renounce.last > log_.last() || wins_tie) outranked_until_ = now_ + kTestimonyLifetime;
  canvass_.Grant(from, renounce);
  OnInquire(from, renounce.inquire);
}

void Refounding::OnTestimony(NodeId from, const Testimony& testimony) {
  if (!Leaderless() || !canvass_.Hear(from, testimony)) return;
  if (!canvass_.Coordinating() || salvage_.Proposed()) return;
  // With fewer than all, the rest get until the next poll.
  const Testimonies grants = Grants();
  if (grants.size() == log_.membership().size() && Quorate(grants)) Complete(grants);
}

// Only the seats change. A node that did not answer keeps its place, under a seat that nobody
// holds. Were it left out, a series of interrupted refoundings could shrink into two groups that
// have no node in common.
void Refounding::Complete(const Testimonies& grants) {
  Entry founding{canvass_.ballot(), log_.membership()};
  std::vector<SeatId> seats;
  for (Server& server : founding.membership) {
    const Testimony* const grant = FindTestimony(grants, server.seat);
    server.seat = grant != nullptr ? grant->seat : raft_seat_.DrawSeat(NodeOf(server.seat));
    if (grant != nullptr && server.votes()) seats.push_back(server.seat);
  }
  canvass_.Withdraw();
  const Entries tail = log_.After(log_.base().index);
  std::vector<Entry> entries(tail.begin(), tail.end());
  entries.push_back(std::move(founding));
  Launch(file_.SnapshotAt(log_.base().index), std::move(entries), seats);
}

void Refounding::Launch(Snapshot snapshot) {
  const std::vector<SeatId> seats = VotersOf(snapshot.membership);
  Launch(std::move(snapshot), {}, seats);
}

void Refounding::Launch(Snapshot snapshot, std::vector<Entry> entries,
                        const std::vector<SeatId>& seats) {
  if (!raft_seat_.Start(std::move(snapshot), std::move(entries))) return;
  Forget();
  Offer(seats);
  raft_seat_.Campaign();
}

// Only a founding makes a voter of an empty seat. Such a seat has never voted or acknowledged, so
// anyone whose log names it may give it that log, and the founder need not survive.
void Refounding::Offer(const std::vector<SeatId>& seats) {
  const LogIndex base = log_.base().index;
  const Message founding = Founding{file_.term(), file_.SnapshotAt(base)};
  for (const SeatId seat : seats) {
    if (NodeOf(seat) != canvass_.self()) Send(host_, NodeOf(seat), founding, log_.After(base));
  }
  offer_due_ = now_ + DeliveryAllowance(file_.state_bytes());
}

void Refounding::OnFounding(Founding founding, std::vector<Entry> entries) {
  const Membership* membership = &founding.snapshot.membership;
  Position last = founding.snapshot.base;
  for (const Entry& entry : entries) {
    if (!entry.membership.empty()) membership = &entry.membership;
    last = {entry.term, last.index + 1};
  }
  if (raft_seat_.live() || last < log_.last() || !Votes(*membership, raft_seat_.seat())) return;
  file_.RaiseTerm(founding.term);
  if (!raft_seat_.Start(std::move(founding.snapshot), std::move(entries)))
    return raft_seat_.Vacate();
  Forget();
  offer_due_ = now_ + DeliveryAllowance(file_.state_bytes());
}

// Only the most advanced logs speak, since the others may know of former voters.
std::string Refounding::Awaiting() const {
  const Testimonies testimonies = canvass_.Survey(canvass_.Members());
  const auto ahead = [&](const Testimony& testimony) { return testimony.last > log_.last(); };
  if (!Leaderless() || AnyLed(testimonies) || std::ranges::any_of(testimonies, ahead)) return {};
  if (!salvage_.witnesses().empty()) return salvage_.Awaiting();
  if (salvage_.Lost(testimonies)) return {};
  if (Quorate(testimonies)) return "the ledger's voters are choosing a leader";
  if (canvass_.RollOf(testimonies).silent.empty())
    return "a majority of the ledger's voters came back empty";
  return fmt::format("the ledger has no leader; start {} again, with or without data",
                     NameNodes(canvass_.RollOf(testimonies).silent));
}

Lack Refounding::Lacking() const {
  if (!Leaderless()) return {};
  if (!salvage_.witnesses().empty()) return salvage_.lack();
  const Testimonies testimonies = canvass_.Survey(canvass_.Members());
  if (!canvass_.Foremost(testimonies) || salvage_.Lost(testimonies)) return {};
  Lack lack = Awaited(testimonies);
  if (!MostAnswer(testimonies.size(), lack.silent.size())) return {};
  if (!lack.empty()) lack.disks = host_.MissingDisks(DisksOf(testimonies), lack.silent);
  return lack;
}

}  // namespace sluice::consensus
