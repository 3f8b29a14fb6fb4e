#include "consensus/steering.h"

#include <algorithm>
#include <ranges>

namespace sluice::consensus {
namespace {

// A lone voter would commit to one node's memory.
constexpr std::size_t kFewestVoters = 2;
constexpr Duration kStandbyPatience = 2s;
constexpr Duration kPassOverTime = 1s;

bool Among(const std::vector<SeatId>& seats, NodeId node) {
  return std::ranges::count(seats, node, NodeOf) != 0;
}

// A node that is not listed is unfit and silent.
Candidate Find(SeatId seat, const std::vector<Candidate>& nodes) {
  const auto found =
      std::ranges::find(nodes, NodeOf(seat), [](const Candidate& node) { return node.seat.node; });
  return found == nodes.end() ? Candidate{} : *found;
}

// Whether without `seat` a domain would have two of three votes. That one could commit alone, and
// its loss would be the ledger's. Votes that are in two domains pass through that on their way to a
// third, if one can be given a vote.
bool KeepsBalance(SeatId seat, const std::vector<SeatId>& voters,
                  const std::vector<Candidate>& nodes) {
  if (voters.size() != 4 || !Balance(nodes, 1).asked()) return false;
  DomainCounts votes;
  for (const SeatId voter : voters) ++votes[Find(voter, nodes).domain];
  if (votes.size() < kSmallSet) {
    return FitByDomain(nodes).size() < kSmallSet ||
           std::ranges::none_of(nodes, [&](const Candidate& node) {
             return node.available() && !votes.contains(node.domain);
           });
  }
  return votes.size() == kSmallSet && votes[Find(seat, nodes).domain] == 1;
}

bool KeepsUnlistedInMinority(SeatId seat, const std::vector<SeatId>& voters,
                             const std::vector<Candidate>& nodes) {
  const auto unlisted = [&](SeatId voter) { return !Find(voter, nodes).listed; };
  return !unlisted(seat) && std::cmp_greater_equal(std::ranges::count_if(voters, unlisted),
                                                   Majority(voters.size() - 1));
}

}  // namespace

void Steering::Step(const std::vector<Candidate>& nodes, std::size_t losses) {
  FollowThrough();
  if (log_.LastChange() > log_.committed() || HandOverIfUnfit(nodes)) return;
  const auto standby = std::ranges::find(log_.membership(), Role::kStandby, &Server::role);
  if (standby != log_.membership().end()) return Tend(standby->seat, nodes);

  // It grows before it shrinks where it can. A restarted voter's old seat is of no use, but giving
  // up two at once would leave the log with too few nodes to lose two of them.
  const Goal goal = GoalFor(nodes, Balance(nodes, losses));
  if (goal.voters.size() < goal.seats && Grow(goal, nodes)) return;
  if (DismissSuperseded(nodes)) return;
  if (goal.voters.size() == goal.seats && Grow(goal, nodes)) return;
  Shrink(goal, nodes);
}

void Steering::FollowThrough() {
  const auto server = std::ranges::find_if(log_.membership(), &Server::in_transit);
  if (server == log_.membership().end() || log_.LastChange() > log_.committed()) return;
  if (server->role == Role::kReady) {
    Assign(server->seat, CanAdd(server->seat) ? Role::kPromoted : Role::kStandby);
  } else if (server->role == Role::kPromoted) {
    Assign(server->seat, Role::kVoter);
  } else if (server->role == Role::kLeaving) {
    Assign(server->seat, CanSpare(server->seat) ? Role::kDemoted : Role::kVoter);
  } else if (server->role == Role::kDemoted) {
    Remove(server->seat);
  }
}

bool Steering::Answering(SeatId seat) const {
  return raft_seat_.Matched(seat) != 0 && raft_seat_.Silence(seat) < kAnswerTime;
}

// A node's report can be older than its seat, so the seat must have fallen silent too.
bool Steering::Superseded(SeatId seat, const std::vector<Candidate>& nodes) const {
  const SeatId reported = Find(seat, nodes).seat.id;
  return reported != 0 && reported != seat && raft_seat_.Silence(seat) >= kAnswerTime;
}

bool Steering::HandOverIfUnfit(const std::vector<Candidate>& nodes) {
  const Candidate own = Find(raft_seat_.seat(), nodes);
  if (own.fit && !own.slow) return false;
  std::vector<SeatId> heirs = VotersOf(log_.membership());
  std::erase_if(heirs, [&](SeatId seat) {
    const Candidate heir = Find(seat, nodes);
    return !heir.available() || (heir.slow && own.fit) || !Answering(seat) ||
           raft_seat_.Matched(seat) < log_.committed();
  });
  if (heirs.empty()) return false;
  raft_seat_.HandOver(heirs.front());
  return true;
}

bool Steering::DismissSuperseded(const std::vector<Candidate>& nodes) {
  return std::ranges::any_of(VotersOf(log_.membership()), [&](SeatId voter) {
    return Superseded(voter, nodes) && Dismiss(voter, nodes);
  });
}

void Steering::Tend(SeatId standby, const std::vector<Candidate>& nodes) {
  const LogIndex matched = raft_seat_.Matched(standby);
  if (catch_up_.seat != standby || catch_up_.term != file_.term() || catch_up_.matched != matched) {
    catch_up_ = {standby, file_.term(), matched, now_};
  }
  const bool stalled =
      now_ - catch_up_.at > kStandbyPatience + DeliveryAllowance(file_.state_bytes());
  if (stalled || !Find(standby, nodes).fit || Superseded(standby, nodes)) {
    Remove(standby);
    passed_over_until_[NodeOf(standby)] = now_ + kPassOverTime;
    catch_up_ = {};
  } else if (Answering(standby) && matched >= log_.LastChange() &&
             matched + Libraft::kMaxEntriesInFlight >= log_.committed()) {
    Assign(standby, Role::kReady);
    catch_up_ = {};
  }
}

Steering::Goal Steering::GoalFor(const std::vector<Candidate>& nodes, const Balance& balance) {
  std::vector<SeatId> voters = VotersOf(log_.membership());
  std::ranges::stable_sort(voters, {}, [&](SeatId seat) {
    return std::tuple(!Find(seat, nodes).fit, seat != raft_seat_.seat(), !Answering(seat));
  });

  std::vector<Candidate> eligible;
  const DomainCounts fit = FitByDomain(nodes);
  DomainCounts with_dead_voters = fit;
  for (const SeatId voter : voters) {
    const Candidate node = Find(voter, nodes);
    if (node.fit) eligible.push_back(node);
    if (!node.fit && !node.leaving()) ++with_dead_voters[node.domain];
  }
  std::erase_if(passed_over_until_, [&](const auto& node) { return node.second <= now_; });
  std::ranges::copy_if(nodes, std::back_inserter(eligible), [&](const Candidate& node) {
    return node.available() && ValidSeat(node.seat.id) && NodeOf(node.seat.id) == node.seat.node &&
           !Among(voters, node.seat.node) && !passed_over_until_.contains(node.seat.node);
  });

  // A dead voter would only be waited for. But it keeps its place where the living alone would
  // leave the ledger to as few domains as may be lost.
  const bool any_dead = with_dead_voters != fit;
  std::size_t seats = balance.SeatsFor(fit);
  if (any_dead) seats = std::max(seats, std::min(voters.size(), balance.FewestSeats()));
  if (fit.size() < kSmallSet &&
      ((any_dead && voters.size() >= kFullSet) || balance.SeatsFor(with_dead_voters) == kFullSet)) {
    seats = kFullSet;
  }
  return {std::move(voters), seats, balance.Spread(std::move(eligible), seats)};
}

bool Steering::Grow(const Goal& goal, const std::vector<Candidate>& nodes) {
  const auto newcomer = std::ranges::find_if(
      goal.wanted, [&](const Seat& seat) { return !Among(goal.voters, seat.node); });
  if (newcomer == goal.wanted.end()) return false;
  // A vote that stays in its domain is given up first. In passing, the domain would otherwise
  // hold one more of six votes than the loss of it allows, whereas four votes can be refounded.
  const NodeId domain = Find(newcomer->id, nodes).domain;
  const auto predecessor = std::ranges::find_if(goal.voters, [&](SeatId voter) {
    const Candidate node = Find(voter, nodes);
    return !node.fit && node.domain == domain;
  });
  if (goal.voters.size() == kFullSet && predecessor != goal.voters.end()) {
    Dismiss(*predecessor, nodes);
  } else {
    Membership membership = log_.membership();
    membership.push_back({newcomer->id, Role::kStandby});
    raft_seat_.Change(std::move(membership));
  }
  return true;
}

void Steering::Shrink(const Goal& goal, const std::vector<Candidate>& nodes) {
  for (const SeatId voter : std::views::reverse(goal.voters)) {
    const Candidate node = Find(voter, nodes);
    std::size_t fewest = node.leaving() ? kSmallSet : goal.seats;
    // Nobody could take its vote, and every refounding would wait for it.
    if (node.removed &&
        std::cmp_less(std::ranges::count(nodes, false, &Candidate::removed), kSmallSet))
      fewest = kFewestVoters;
    const bool wanted = std::ranges::count(goal.wanted, NodeOf(voter), &Seat::node) != 0;
    if (!wanted && goal.voters.size() > fewest && Dismiss(voter, nodes)) return;
  }
}

bool Steering::Dismiss(SeatId voter, const std::vector<Candidate>& nodes) {
  const std::vector<SeatId> voters = VotersOf(log_.membership());
  if (KeepsBalance(voter, voters, nodes) || KeepsUnlistedInMinority(voter, voters, nodes) ||
      !CanSpare(voter)) {
    return false;
  }
  Assign(voter, Role::kLeaving);
  return true;
}

bool Steering::CanAdd(SeatId standby) const {
  std::vector<SeatId> voters = VotersOf(log_.membership());
  voters.push_back(standby);
  return CouldCommit(voters);
}

bool Steering::CanSpare(SeatId voter) const {
  std::vector<SeatId> others = VotersOf(log_.membership());
  std::erase(others, voter);
  return voter != raft_seat_.seat() && others.size() >= kFewestVoters && CouldCommit(others);
}

bool Steering::CouldCommit(const std::vector<SeatId>& voters) const {
  const auto answering = std::ranges::count_if(voters, [&](SeatId s) { return Answering(s); });
  return std::cmp_greater_equal(answering, Majority(voters.size()));
}

void Steering::Assign(SeatId seat, Role role) {
  Membership membership = log_.membership();
  std::ranges::find(membership, seat, &Server::seat)->role = role;
  raft_seat_.Change(std::move(membership));
}

void Steering::Remove(SeatId standby) {
  Membership membership = log_.membership();
  std::erase_if(membership, [&](const Server& server) { return server.seat == standby; });
  raft_seat_.Change(std::move(membership));
}

}  // namespace sluice::consensus
