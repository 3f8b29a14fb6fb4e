#include "consensus/log.h"

#include <algorithm>

namespace sluice::consensus {
namespace {

// Far beyond any real term or index, and far from overflow.
constexpr std::uint64_t kMaxCount = std::uint64_t{1} << 62U;

}  // namespace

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
