#include "consensus/refounding.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace sluice::consensus {
namespace {

constexpr Duration kPollInterval = 50ms;
// While others keep a leader that this member lacks, as when it was removed unawares.
constexpr Duration kSlowPollInterval = 250ms;
constexpr Duration kStandingLifetime = 700ms;
// How long seats that look like a majority get to elect a leader. They may be unable to, if they
// know an older membership. It doubles with each refounding, in case they were merely slow.
constexpr Duration kLeastPatience = 2s;
constexpr Duration kMostPatience = 16s;
constexpr int kRoundTripsToElect = 10;

bool HasLog(const Standing& standing) { return standing.last.index != 0; }

bool AnyLed(const std::vector<Standing>& standings) {
  return std::ranges::any_of(standings, &Standing::led);
}

NodeId NodeOfStanding(const Standing& standing) { return NodeOf(standing.seat); }

const Standing* Find(const std::vector<Standing>& standings, SeatId seat) {
  const auto found = std::ranges::find(standings, NodeOf(seat), NodeOfStanding);
  return found == standings.end() ? nullptr : &*found;
}

bool Votes(const Membership& membership, SeatId seat) {
  return std::ranges::count(VotersOf(membership), seat) != 0;
}

bool CanYieldTo(Position last, const Standing& standing) {
  return standing.last <= last && standing.committed <= last.index;
}

}  // namespace

Refounding::Refounding(Replica& replica, LogFile& file, Host& host, const Instant& now)
    : replica_(replica),
      file_(file),
      log_(file.log()),
      host_(host),
      now_(now),
      patience_(kLeastPatience) {}

void Refounding::Found(const std::vector<Seat>& voters, ByteView genesis) {
  if (!log_.empty()) return;
  Snapshot snapshot{{1, kGenesisIndex}, {}, {genesis.begin(), genesis.end()}};
  for (const Seat& voter : voters) snapshot.membership.push_back({voter.id, Role::kVoter});
  // The seats were reported by peers.
  if (!ValidImage(snapshot, {}, 1)) return;
  const std::vector<SeatId> seats = VotersOf(snapshot.membership);
  Launch(std::move(snapshot), {}, seats);
}

Standing Refounding::OwnStanding() const {
  const bool promised =
      promise_.seat == replica_.seat() && promise_.ballot == file_.term() && !replica_.live();
  return {.seat = replica_.seat(),
          .live = replica_.live(),
          .led = replica_.Led(),
          .term = file_.term(),
          .last = log_.last(),
          .committed = std::max(host_.Applied(), file_.witnessed()),
          .promised_to = promised ? promise_.coordinator : kNoNode,
          .applied = host_.Applied(),
          .followed = followed_,
          .seen = file_.seen()};
}

std::string Refounding::Named(std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  return fmt::format("node{} {}", nodes.size() == 1 ? "" : "s", fmt::join(nodes, ", "));
}

std::set<NodeId> Refounding::Members() const {
  std::set<NodeId> nodes;
  for (const Server& server : log_.membership()) nodes.insert(NodeOf(server.seat));
  return nodes;
}

Refounding::Standings Refounding::Survey(const std::set<NodeId>& nodes) const {
  Standings standings;
  for (const NodeId node : nodes) {
    const auto heard = heard_.find(node);
    if (node == self()) {
      standings.push_back(OwnStanding());
    } else if (heard != heard_.end() && now_ - heard->second.at < kStandingLifetime) {
      standings.push_back(heard->second.standing);
    }
  }
  return standings;
}

Refounding::Roll Refounding::RollOf(const Standings& standings) const {
  const std::vector<SeatId> electorate = ElectorateOf(log_.membership());
  Roll roll{.majority = Majority(electorate.size())};
  for (const SeatId seat : electorate) {
    const Standing* const standing = Find(standings, seat);
    if (standing == nullptr) {
      roll.silent.push_back(NodeOf(seat));
    } else if (!HasLog(*standing)) {
      roll.empty.push_back(NodeOf(seat));
    }
  }
  return roll;
}

// Every majority must include two logs, or one if there is nobody left to hear from. A founding
// that was cut short may have reached no majority, and has nothing to lose.
bool Refounding::Quorate(const Standings& standings) const {
  const Roll roll = RollOf(standings);
  if (roll.silent.empty()) return roll.empty.size() < roll.majority || log_.Unused();
  return roll.silent.size() + roll.empty.size() + 2 <= roll.majority;
}

bool Refounding::ShouldCoordinate(const Standings& standings) const {
  const auto yields = [&](const Standing& standing) { return CanYieldTo(log_.last(), standing); };
  return now_ >= outranked_until_ && Members().contains(self()) && Foremost(standings) &&
         std::ranges::all_of(standings, yields) && Quorate(standings);
}

bool Refounding::Seated(const Standing& standing) const {
  return Votes(log_.membership(), standing.seat);
}

bool Refounding::Coordinating() const { return OwnStanding().promised_to == self(); }

bool Refounding::Granted(const Standing& standing) const {
  return standing.promised_to == self() && standing.term == promise_.ballot;
}

Refounding::Standings Refounding::Grants() const {
  Standings grants = Survey(Members());
  std::erase_if(grants, [&](const Standing& standing) { return !Granted(standing); });
  return grants;
}

void Refounding::Tick() {
  if (host_.InTouch()) {
    StandBack();
    file_.SaveSeen();
    followed_ = followed_ || host_.Applied() > file_.witnessed();
  }
  if (!Leaderless()) {
    Forget();
    patience_ = kLeastPatience;
    round_trip_ = {};
  } else if (now_ >= poll_due_) {
    Poll();
  }
}

// Standings from before a founding would make its seats look lost, and start another.
void Refounding::Forget() {
  heard_.clear();
  witnesses_.clear();
  forgotten_at_ = now_;
  electing_since_.reset();
}

// The median, so that one stalled peer does not slow the election down.
void Refounding::MeasureRoundTrip() {
  std::vector<Duration> round_trips;
  for (const auto& [node, heard] : heard_) {
    if (now_ - heard.at < kStandingLifetime) round_trips.push_back(heard.round_trip);
  }
  std::ranges::sort(round_trips);
  if (!round_trips.empty()) round_trip_ = round_trips[(round_trips.size() - 1) / 2];
  replica_.ExpectRoundTrip(round_trip_);
}

void Refounding::Poll() {
  MeasureRoundTrip();
  const Standings standings = Survey(Members());
  const bool left_out = AnyLed(standings) && now_ - forgotten_at_ > kLeastPatience;
  poll_due_ = now_ + (left_out ? kSlowPollInterval : kPollInterval);
  for (const Standing& standing : standings) file_.Witness(standing.committed);
  if (!file_.Save()) return;

  std::vector<SeatId> unfounded;
  for (const Standing& standing : standings) {
    if (Seated(standing) && !standing.live) unfounded.push_back(standing.seat);
  }
  if (!unfounded.empty() && now_ >= offer_due_) Offer(unfounded);

  if (Lost(standings) && Foremost(standings)) {
    ConsiderSalvage();
  } else {
    witnesses_.clear();
    if (Salvaging()) promise_ = {};
    Consider(standings);
  }
  const Inquire inquire{now_.time_since_epoch()};
  Message question = inquire;
  if (Coordinating()) question = Renounce{promise_.ballot, log_.last(), inquire};
  for (const NodeId node : witnesses_.empty() ? Members() : witnesses_) {
    if (node != self()) Send(host_, node, question);
  }
}

void Refounding::Consider(const Standings& standings) {
  // Even with enough grants it gives way to a longer log. Two members could otherwise found in
  // turn for ever, each with seats that had just been promised to the other.
  if (!ShouldCoordinate(standings)) {
    if (Coordinating()) promise_ = {};
    return electing_since_.reset();
  }
  if (Coordinating()) {
    if (const Standings grants = Grants(); Quorate(grants)) return Complete(grants);
    Standings willing = standings;
    std::erase_if(willing, [&](const Standing& standing) {
      return standing.term >= promise_.ballot && !Granted(standing);
    });
    if (Quorate(willing)) return;
    promise_ = {};
  }

  const auto seated = std::ranges::count_if(standings, [&](auto& one) { return Seated(one); });
  if (std::cmp_greater_equal(seated, Majority(VotersOf(log_.membership()).size()))) {
    if (!electing_since_) electing_since_ = now_;
    if (now_ - *electing_since_ < patience_ + kRoundTripsToElect * round_trip_) return;
    patience_ = std::min(2 * patience_, kMostPatience);
  }
  electing_since_.reset();
  const Term ballot = std::ranges::max(standings, {}, &Standing::term).term + 1;
  Grant(self(), {ballot, log_.last()});
}

// A member that cannot write stays silent, so that nobody waits for it to coordinate.
void Refounding::OnInquire(NodeId from, Inquire inquire) {
  if (from < self()) StandBack();
  if (!file_.Save()) return;
  Standing standing = OwnStanding();
  standing.answers = inquire;
  Send(host_, from, standing);
}

void Refounding::OnRenounce(NodeId from, const Renounce& renounce) {
  // It may be a node that this member's shorter log does not name, and so never asks.
  if (renounce.last > log_.last()) outranked_until_ = now_ + kStandingLifetime;
  Grant(from, renounce);
  OnInquire(from, renounce.inquire);
}

void Refounding::Grant(NodeId coordinator, const Renounce& renounce) {
  const Standing own = OwnStanding();
  const bool yields =
      StartsEra(renounce.ballot) ? own.last <= renounce.last : CanYieldTo(renounce.last, own);
  if (own.led || renounce.ballot <= own.term || !yields) return;
  file_.RaiseTerm(renounce.ballot);
  replica_.Vacate();
  if (file_.Save()) promise_ = {renounce.ballot, coordinator, replica_.seat()};
}

void Refounding::OnStanding(NodeId from, const Standing& standing) {
  const Instant asked(standing.answers.sent);
  if (!Leaderless() || asked < forgotten_at_ || asked > now_) return;
  heard_[from] = {standing, now_, now_ - asked};
  if (!Coordinating() || Salvaging()) return;
  // With fewer than all, the rest get until the next poll.
  const Standings grants = Grants();
  if (grants.size() == log_.membership().size() && Quorate(grants)) Complete(grants);
}

// Only the seats change. A node that did not answer keeps its place, under a seat that nobody
// holds. Were it left out, a series of interrupted refoundings could shrink into two groups that
// have no node in common.
void Refounding::Complete(const Standings& grants) {
  Entry founding{promise_.ballot, log_.membership()};
  std::vector<SeatId> seats;
  for (Server& server : founding.membership) {
    const Standing* const grant = Find(grants, server.seat);
    server.seat = grant != nullptr ? grant->seat : replica_.DrawSeat(NodeOf(server.seat));
    if (grant != nullptr && server.votes()) seats.push_back(server.seat);
  }
  promise_ = {};
  const Entries tail = log_.After(log_.base().index);
  std::vector<Entry> entries(tail.begin(), tail.end());
  entries.push_back(std::move(founding));
  Launch(file_.SnapshotAt(log_.base().index), std::move(entries), seats);
}

void Refounding::Launch(Snapshot snapshot, std::vector<Entry> entries,
                        const std::vector<SeatId>& seats) {
  if (!replica_.Start(std::move(snapshot), std::move(entries))) return;
  Forget();
  Offer(seats);
  replica_.Campaign();
}

// Only a founding makes a voter of an empty seat. Such a seat has never voted or acknowledged, so
// anyone whose log names it may give it that log, and the founder need not survive.
void Refounding::Offer(const std::vector<SeatId>& seats) {
  const LogIndex base = log_.base().index;
  const Message founding = Founding{file_.term(), file_.SnapshotAt(base)};
  for (const SeatId seat : seats) {
    if (NodeOf(seat) != self()) Send(host_, NodeOf(seat), founding, log_.After(base));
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
  if (replica_.live() || last < log_.last() || !Votes(*membership, replica_.seat())) return;
  file_.RaiseTerm(founding.term);
  if (!replica_.Start(std::move(founding.snapshot), std::move(entries))) return replica_.Vacate();
  Forget();
  offer_due_ = now_ + DeliveryAllowance(file_.state_bytes());
}

// Only the most advanced logs speak, since the others may know of former voters.
std::string Refounding::Awaiting() const {
  const Standings standings = Survey(Members());
  const auto ahead = [&](const Standing& standing) { return standing.last > log_.last(); };
  if (!Leaderless() || AnyLed(standings) || std::ranges::any_of(standings, ahead)) return {};
  if (!witnesses_.empty()) return AwaitingSalvage();
  if (Lost(standings)) return {};
  if (Quorate(standings)) return "the ledger's voters are choosing a leader";
  if (RollOf(standings).silent.empty()) return "a majority of the ledger's voters came back empty";
  return fmt::format("the ledger has no leader; start {} again, with or without data",
                     Named(RollOf(standings).silent));
}

}  // namespace sluice::consensus
