#include "core/records/sets.h"

#include <algorithm>
#include <utility>

#include "base/basics.h"

namespace sluice::core {
namespace {

Step StrideOf(const StepSet& set, Step first) {
  const auto found = set.strides.find(first);
  return found != set.strides.end() ? found->second : 1;
}

void SetInterval(StepSet& set, Step first, Step last, Step stride) {
  set.intervals[first] = last + 1;
  if (stride > 1 && last > first) {
    set.strides[first] = stride;
  } else {
    set.strides.erase(first);
  }
}

// Afterwards no interval has members both below `step` and from there on.
void CutBefore(StepSet& set, Step step) {
  const auto after = set.intervals.lower_bound(step);
  if (after == set.intervals.begin() || std::prev(after)->second <= step) return;
  const auto [first, end] = *std::prev(after);
  const Step stride = StrideOf(set, first);
  const Step rest = first + RoundUp(step - first, stride);
  SetInterval(set, first, rest - stride, stride);
  SetInterval(set, rest, end - 1, stride);
}

// False unless the members of both are evenly spaced.
bool JoinNext(StepSet& set, std::map<Step, Step>::iterator interval) {
  const auto [first, end] = *interval;
  const auto [next_first, next_end] = *std::next(interval);
  const Step stride = next_first - (end - 1);
  const auto fits = [&](Step from, Step to) {
    return to == from + 1 || StrideOf(set, from) == stride;
  };
  if (!fits(first, end) || !fits(next_first, next_end)) return false;
  set.intervals.erase(next_first);
  set.strides.erase(next_first);
  SetInterval(set, first, next_end - 1, stride);
  return true;
}

}  // namespace

void RankSet::Add(Rank rank) {
  if (!members[rank]) ++count;
  members[rank] = true;
}

void RankSet::AddAll() {
  members.assign(members.size(), true);
  count = members.size();
}

void RankSet::Erase(Rank rank) {
  if (members[rank]) --count;
  members[rank] = false;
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

std::uint64_t StepSet::Count() const {
  std::uint64_t count = 0;
  for (const auto& [first, end] : intervals) count += DivideUp(end - first, StrideOf(*this, first));
  return count;
}

std::optional<Step> StepSet::FirstFrom(Step step) const {
  const auto after = intervals.upper_bound(step);
  if (after != intervals.begin() && step < std::prev(after)->second) {
    const Step first = std::prev(after)->first;
    return first + RoundUp(step - first, StrideOf(*this, first));
  }
  return after != intervals.end() ? std::optional(after->first) : std::nullopt;
}

Step StepSet::FirstAbsentFrom(Step step) const {
  while (Has(step)) {
    const auto& [first, end] = *std::prev(intervals.upper_bound(step));
    step = strides.contains(first) ? step + 1 : end;
  }
  return step;
}

std::vector<StepRange> StepSet::Ranges() const {
  std::vector<StepRange> ranges;
  ranges.reserve(intervals.size());
  for (const auto& [first, end] : intervals)
    ranges.push_back({first, end - 1, StrideOf(*this, first)});
  return ranges;
}

bool StepSet::Sound() const {
  Step last_end = 0;
  for (const auto& [first, end] : intervals) {
    if (first < std::exchange(last_end, end) || end <= first || end > kMaxStep + 1) return false;
  }
  return std::ranges::all_of(strides, [this](const auto& entry) {
    const auto& [first, stride] = entry;
    const Step span = intervals.contains(first) ? intervals.at(first) - 1 - first : 0;
    return stride > 1 && span > 0 && span % stride == 0;
  });
}

void StepSet::Add(Step step) {
  if (Has(step)) return;
  CutBefore(*this, step);
  auto interval = intervals.emplace(step, step + 1).first;
  // A cut may have left a single member on either side, which can join its other neighbour too.
  for (int back = 0; back < 2 && interval != intervals.begin(); ++back) --interval;
  for (int apart = 0; apart < 4 && std::next(interval) != intervals.end();) {
    if (JoinNext(*this, interval)) continue;
    ++interval;
    ++apart;
  }
}

void StepSet::AddAll(const StepSet& others) {
  for (auto [first, last, stride] : others.Ranges()) {
    // Each turn adds those that come before the next member that there is already.
    while (first <= last) {
      const Step next = FirstFrom(first).value_or(last + 1);
      if (next == first) {
        first += RoundUp(FirstAbsentFrom(first) - first, stride);
        continue;
      }
      const Step through = first + (std::min(last, next - 1) - first) / stride * stride;
      CutBefore(*this, first);
      SetInterval(*this, first, through, stride);
      first = through + stride;
    }
  }
}

StepSet StepSet::TakeBefore(Step step) {
  CutBefore(*this, step);
  StepSet before{{intervals.begin(), intervals.lower_bound(step)},
                 {strides.begin(), strides.lower_bound(step)}};
  intervals.erase(intervals.begin(), intervals.lower_bound(step));
  strides.erase(strides.begin(), strides.lower_bound(step));
  return before;
}

void StepSet::Erase(Step step) {
  if (!Has(step)) return;
  CutBefore(*this, step);
  CutBefore(*this, step + 1);
  intervals.erase(step);
}

void StepSet::EraseFrom(Step first) {
  CutBefore(*this, first);
  intervals.erase(intervals.lower_bound(first), intervals.end());
  strides.erase(strides.lower_bound(first), strides.end());
}

Step StepSet::CloseOldestGaps(std::size_t most_notes) {
  Step closed = 0;
  while (notes() > std::max<std::size_t>(most_notes, 2)) {
    const auto oldest = intervals.begin();
    const auto next = std::next(oldest);
    closed = strides.contains(next->first) ? next->second - 1 : next->first;
    const Step last = next->second - 1;
    strides.erase(next->first);
    intervals.erase(next);
    SetInterval(*this, oldest->first, last, 1);
  }
  return closed;
}

void StepSet::EraseOldest(std::size_t most_notes) {
  while (notes() > most_notes) strides.erase(intervals.extract(intervals.begin()).key());
}

}  // namespace sluice::core
