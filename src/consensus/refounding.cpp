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
  for (const Seat& voter : voters) snapshot.membership.push_back({voter.id, true});
  // The seats were reported by peers.
  if (!ValidImage(snapshot, {}, 1)) return;
  const std::vector<SeatId> seats = VotersOf(snapshot.membership);
  Launch(std::move(snapshot), {}, seats);
}

Standing Refounding::OwnStanding() const {
  const bool promised =
      promise_.seat == replica_.seat() && promise_.ballot == file_.term() && !replica_.live();
  return {replica_.seat(),
          replica_.live(),
          replica_.Led(),
          file_.term(),
          log_.last(),
          std::max(host_.Applied(), file_.witnessed()),
          promised ? promise_.coordinator : kNoNode};
}

// Two or four voters and a standby may have become three or five voters, of which a majority
// includes only half of the former. So there the standby is asked too.
std::vector<SeatId> Refounding::Electorate() const {
  std::vector<SeatId> seats = VotersOf(log_.membership());
  if (seats.size() != 2 && seats.size() != 4) return seats;
  for (const Server& server : log_.membership()) {
    if (!server.voter) seats.push_back(server.seat);
  }
  return seats;
}

Refounding::Standings Refounding::Survey() const {
  Standings standings;
  for (const SeatId voter : Electorate()) {
    const auto heard = heard_.find(NodeOf(voter));
    if (NodeOf(voter) == self()) {
      standings.push_back(OwnStanding());
    } else if (heard != heard_.end() && now_ - heard->second.at < kStandingLifetime) {
      standings.push_back(heard->second.standing);
    }
  }
  return standings;
}

// Once every voter's node has answered, an empty one is a known loss and not a possible one, so a
// majority of logs will do. So will any, if the first founding was cut short.
bool Refounding::Quorate(const Standings& standings) const {
  if (VotersOf(log_.membership()).size() == 4) return QuorateOfFour(standings);
  const std::size_t voters = Electorate().size();
  const auto logs = static_cast<std::size_t>(std::ranges::count_if(standings, HasLog));
  if (standings.size() < voters) return logs >= RecoveryQuorum(voters);
  return logs >= Majority(voters) || log_.Unused();
}

// Three hosts cannot move a vote without one of them holding two of four for a moment. A commit
// takes three, so the other two logs hold every one between them. That is not so if five voters may
// still be in force, of which those two and the one that was to leave are a majority.
bool Refounding::QuorateOfFour(const Standings& standings) const {
  const std::vector<SeatId> voters = VotersOf(log_.membership());
  const auto logs = std::ranges::count_if(standings, [&](const Standing& standing) {
    return HasLog(standing) && std::ranges::count(voters, NodeOf(standing.seat), NodeOf) != 0;
  });
  const std::size_t silent = Electorate().size() - standings.size();
  if (logs >= 3) return silent <= 1;
  // A change is made only once the one before it is committed.
  const LogIndex settled = std::max(log_.committed(), log_.LastChange() - 1);
  return logs == 2 && silent == 0 && VotersOf(log_.MembershipAt(settled)).size() <= 4;
}

bool Refounding::ShouldCoordinate(const Standings& standings) const {
  bool among_them = false;
  for (const Standing& standing : standings) {
    if (standing.led || !CanYieldTo(log_.last(), standing)) return false;
    if (standing.last == log_.last() && NodeOf(standing.seat) < self()) return false;
    among_them |= NodeOf(standing.seat) == self();
  }
  return among_them && Quorate(standings);
}

bool Refounding::Seated(const Standing& standing) const {
  return std::ranges::count(log_.membership(), Server{standing.seat, true}) != 0;
}

bool Refounding::Coordinating() const { return OwnStanding().promised_to == self(); }

bool Refounding::Granted(const Standing& standing) const {
  return standing.promised_to == self() && standing.term == promise_.ballot;
}

Refounding::Standings Refounding::Grants() const {
  Standings grants = Survey();
  std::erase_if(grants, [&](const Standing& standing) { return !Granted(standing); });
  return grants;
}

void Refounding::Tick() {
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
  const Standings standings = Survey();
  const bool left_out = AnyLed(standings) && now_ - forgotten_at_ > kLeastPatience;
  poll_due_ = now_ + (left_out ? kSlowPollInterval : kPollInterval);
  for (const Standing& standing : standings) file_.Witness(standing.committed);
  if (!file_.Save()) return;

  std::vector<SeatId> unfounded;
  for (const Standing& standing : standings) {
    if (Seated(standing) && !standing.live) unfounded.push_back(standing.seat);
  }
  if (!unfounded.empty() && now_ >= offer_due_) Offer(unfounded);

  Consider(standings);
  const Inquire inquire{now_.time_since_epoch()};
  Message question = inquire;
  if (Coordinating()) question = Renounce{promise_.ballot, log_.last(), inquire};
  for (const SeatId voter : Electorate()) {
    if (NodeOf(voter) != self()) Send(host_, NodeOf(voter), question);
  }
}

void Refounding::Consider(const Standings& standings) {
  if (Coordinating()) {
    if (const Standings grants = Grants(); Quorate(grants)) return Complete(grants);
    Standings willing = standings;
    std::erase_if(willing, [&](const Standing& standing) {
      return standing.term >= promise_.ballot && !Granted(standing);
    });
    if (ShouldCoordinate(standings) && Quorate(willing)) return;
    promise_ = {};
  }
  if (!ShouldCoordinate(standings)) return electing_since_.reset();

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
  if (!file_.Save()) return;
  Standing standing = OwnStanding();
  standing.answers = inquire;
  Send(host_, from, standing);
}

void Refounding::OnRenounce(NodeId from, const Renounce& renounce) {
  Grant(from, renounce);
  OnInquire(from, renounce.inquire);
}

void Refounding::Grant(NodeId coordinator, const Renounce& renounce) {
  const Standing own = OwnStanding();
  if (own.led || renounce.ballot <= own.term || !CanYieldTo(renounce.last, own)) return;
  file_.RaiseTerm(renounce.ballot);
  replica_.Vacate();
  if (file_.Save()) promise_ = {renounce.ballot, coordinator, replica_.seat()};
}

void Refounding::OnStanding(NodeId from, const Standing& standing) {
  const Instant asked(standing.answers.sent);
  if (!Leaderless() || asked < forgotten_at_ || asked > now_) return;
  heard_[from] = {standing, now_, now_ - asked};
  if (!Coordinating()) return;
  // With fewer than all, the rest get until the next poll.
  const Standings grants = Grants();
  if (grants.size() == Electorate().size() && Quorate(grants)) Complete(grants);
}

// A node that did not answer keeps its place, under a seat that nobody holds. Were it left out, a
// series of interrupted refoundings could shrink into two groups that have no node in common.
void Refounding::Complete(const Standings& grants) {
  Entry founding{promise_.ballot};
  std::vector<SeatId> seats;
  for (const SeatId voter : Electorate()) {
    const auto grant = std::ranges::find(grants, NodeOf(voter),
                                         [](const Standing& one) { return NodeOf(one.seat); });
    if (grant != grants.end()) seats.push_back(grant->seat);
    founding.membership.push_back(
        {grant != grants.end() ? grant->seat : replica_.DrawSeat(NodeOf(voter)), true});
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
  if (replica_.live() || last < log_.last() ||
      std::ranges::count(*membership, Server{replica_.seat(), true}) == 0) {
    return;
  }
  file_.RaiseTerm(founding.term);
  if (!replica_.Start(std::move(founding.snapshot), std::move(entries))) return replica_.Vacate();
  Forget();
  offer_due_ = now_ + DeliveryAllowance(file_.state_bytes());
}

std::string Refounding::Awaiting() const {
  const Standings standings = Survey();
  if (!Leaderless() || AnyLed(standings)) return {};
  const std::vector<SeatId> voters = Electorate();
  std::vector<NodeId> missing;
  for (const SeatId voter : voters) {
    const auto has_its_log = [&](const Standing& standing) {
      return NodeOf(standing.seat) == NodeOf(voter) && HasLog(standing);
    };
    if (std::ranges::none_of(standings, has_its_log)) missing.push_back(NodeOf(voter));
  }
  if (Quorate(standings)) return "the ledger's voters are choosing a leader";
  std::ranges::sort(missing);
  return fmt::format(
      "the ledger has no leader; it needs {} of its {} voters still running, or {} back with their "
      "logs; nothing from node{} {}",
      Majority(voters.size()), voters.size(), RecoveryQuorum(voters.size()),
      missing.size() == 1 ? "" : "s", fmt::join(missing, ", "));
}

}  // namespace sluice::consensus
