#include "core/sets.h"

#include <algorithm>

namespace sluice::core {

void RankSet::Add(Rank rank) {
  if (!members[rank]) ++count;
  members[rank] = true;
}

void RankSet::AddAll() {
  members.assign(members.size(), true);
  count = members.size();
}

std::vector<Rank> RankSet::Members() const {
  std::vector<Rank> ranks;
  for (Rank rank = 0; ranks.size() < count; ++rank) {
    if (Has(rank)) ranks.push_back(rank);
  }
  return ranks;
}

std::vector<Rank> RankSet::FirstAbsent() const {
  std::vector<Rank> ranks;
  for (Rank rank = 0; rank < members.size() && ranks.size() < kMaxListedRanks; ++rank) {
    if (!members[rank]) ranks.push_back(rank);
  }
  return ranks;
}

bool StepSet::Has(Step step) const {
  const auto after = intervals.upper_bound(step);
  return after != intervals.begin() && step < std::prev(after)->second;
}

Step StepSet::Add(Step step) {
  constexpr std::size_t kMaxIntervals = 4096;
  if (Has(step)) return 0;
  const auto join_next = [this](auto interval) {
    interval->second = std::next(interval)->second;
    intervals.erase(std::next(interval));
  };
  const auto added = intervals.emplace(step, step + 1).first;
  if (intervals.contains(step + 1)) join_next(added);
  if (added != intervals.begin() && std::prev(added)->second == step) join_next(std::prev(added));
  if (intervals.size() <= kMaxIntervals) return 0;
  const Step gap_end = std::next(intervals.begin())->first;
  join_next(intervals.begin());
  return gap_end;
}

void StepSet::EraseFrom(Step first) {
  intervals.erase(intervals.lower_bound(first), intervals.end());
  if (!intervals.empty()) intervals.rbegin()->second = std::min(intervals.rbegin()->second, first);
}

}  // namespace sluice::core
