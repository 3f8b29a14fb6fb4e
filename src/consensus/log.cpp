#include "consensus/log.h"

#include <algorithm>
#include <set>

namespace sluice::consensus {
namespace {

// Far beyond any real term or index, and far from overflow.
constexpr std::uint64_t kMaxCount = std::uint64_t{1} << 62U;
constexpr std::size_t kMaxServers = 16;

bool ValidMembership(const Membership& membership) {
  if (membership.size() > kMaxServers) return false;
  std::set<NodeId> nodes;
  for (const Server& server : membership) {
    if (server.role > Role::kDemoted) return false;
    if (!ValidSeat(server.seat) || !nodes.insert(NodeOf(server.seat)).second) return false;
  }
  return !VotersOf(membership).empty() &&
         std::ranges::count_if(membership, &Server::in_transit) <= 1;
}

}  // namespace

bool ValidSeat(SeatId seat) { return seat != 0 && NodeOf(seat) < kMaxNodes; }

std::vector<SeatId> VotersOf(const Membership& membership) {
  std::vector<SeatId> voters;
  for (const Server& server : membership) {
    if (server.votes()) voters.push_back(server.seat);
  }
  return voters;
}

// Those three differ only in whether the server in transit votes. Of the two sets of voters, one is
// odd in number, and every majority of the other includes a majority of it.
std::vector<SeatId> ElectorateOf(const Membership& membership) {
  const bool even = std::ranges::count(membership, Role::kVoter, &Server::role) % 2 == 0;
  std::vector<SeatId> seats;
  for (const Server& server : membership) {
    if (server.role == Role::kVoter || (server.in_transit() && even)) seats.push_back(server.seat);
  }
  return seats;
}

bool ValidTerm(Term term) { return term > 0 && term < kMaxCount; }

bool ValidRun(Position before, Entries entries, Term term) {
  if (before.index == 0 || before.index >= kMaxCount || before.term == 0) return false;
  Term previous = before.term;
  for (const Entry& entry : entries) {
    if (entry.term < previous) return false;
    if (!entry.membership.empty() && !ValidMembership(entry.membership)) return false;
    previous = entry.term;
  }
  return ValidTerm(term) && previous <= term;
}

bool ValidImage(const Snapshot& snapshot, Entries entries, Term term) {
  return ValidMembership(snapshot.membership) && ValidRun(snapshot.base, entries, term);
}

Log::Log(Position base, Membership membership)
    : base_(base), base_membership_(std::move(membership)), committed_(base.index) {}

Position Log::PositionOf(LogIndex index) const {
  return index == base_.index ? base_ : Position{After(index - 1).front().term, index};
}

bool Log::Holds(Position position) const {
  return position.index >= base_.index && position.index <= last().index &&
         PositionOf(position.index) == position;
}

Entries Log::After(LogIndex index) const {
  Check(index >= base_.index && index - base_.index <= entries_.size(), "the index is in the log");
  return Entries(entries_).subspan(index - base_.index);
}

const Membership& Log::MembershipAt(LogIndex index) const {
  const auto later = std::ranges::upper_bound(changes_, index);
  if (later == changes_.begin()) return base_membership_;
  return After(*std::prev(later) - 1).front().membership;
}

LogIndex Log::LastChange() const { return changes_.empty() ? base_.index : changes_.back(); }

bool Log::Unused() const {
  return base_.index == kGenesisIndex && changes_.size() == entries_.size();
}

void Log::Append(Entry entry) {
  if (!entry.membership.empty()) changes_.push_back(last().index + 1);
  entries_.push_back(std::move(entry));
}

void Log::DropAfter(LogIndex index) {
  Check(index >= committed_, "committed entries stay");
  entries_.resize(entries_.size() - After(index).size());
  changes_.erase(std::ranges::upper_bound(changes_, index), changes_.end());
}

void Log::Commit(LogIndex index) { committed_ = std::max(committed_, index); }

void Log::DropThrough(LogIndex index) {
  Check(index <= committed_, "only committed entries are compacted");
  const Position base = PositionOf(index);
  base_membership_ = MembershipAt(index);
  entries_.erase(entries_.begin(), entries_.end() - std::ssize(After(index)));
  changes_.erase(changes_.begin(), std::ranges::upper_bound(changes_, index));
  base_ = base;
}

}  // namespace sluice::consensus
