#include "geometry/box_index.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace sluice::geometry {
namespace {

constexpr std::size_t kFanOut = 8;
constexpr std::size_t kShortestRun = 32;

bool Meet(BoxIndex::Ranges a, BoxIndex::Ranges b) {
  bool meet = true;
  for (std::size_t axis = 0; axis < a.size(); ++axis) {
    meet &= (a[axis].low < b[axis].high) & (b[axis].low < a[axis].high);
  }
  return meet;
}

// The axis on which the corners differ in the highest bit decides.
bool Before(BoxIndex::Ranges a, BoxIndex::Ranges b) {
  std::uint64_t highest = 0;
  bool before = false;
  for (std::size_t axis = 0; axis < a.size(); ++axis) {
    const std::uint64_t differing = a[axis].low ^ b[axis].low;
    if (highest >= differing || highest >= (highest ^ differing)) continue;
    highest = differing;
    before = a[axis].low < b[axis].low;
  }
  return before;
}

}  // namespace

void BoxIndex::Add(Ranges box) {
  newest_.numbers.push_back(added_++);
  newest_.boxes.insert(newest_.boxes.end(), box.begin(), box.end());
  if (newest_.numbers.size() < kShortestRun) return;
  Run run = Sorted(newest_);
  newest_.numbers.clear();
  newest_.boxes.clear();
  for (; !runs_.empty() && runs_.back().numbers.size() == run.numbers.size(); runs_.pop_back()) {
    run = Merged(runs_.back(), run);
  }
  Bound(run);
  runs_.push_back(std::move(run));
}

void BoxIndex::Append(Run& run, const Run& from, std::size_t index) const {
  run.numbers.push_back(from.numbers[index]);
  for (const Range range : At(from.boxes, index)) run.boxes.push_back(range);
}

BoxIndex::Run BoxIndex::Sorted(const Run& run) const {
  std::vector<std::size_t> order(run.numbers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, Before, [&](std::size_t index) { return At(run.boxes, index); });
  Run sorted;
  sorted.numbers.reserve(run.numbers.size());
  sorted.boxes.reserve(run.boxes.size());
  for (const std::size_t index : order) Append(sorted, run, index);
  return sorted;
}

BoxIndex::Run BoxIndex::Merged(const Run& first, const Run& second) const {
  const std::size_t each = first.numbers.size();
  Run merged;
  merged.numbers.reserve(2 * each);
  merged.boxes.reserve(2 * each * axes_);
  for (std::size_t left = 0, right = 0; left < each || right < each;) {
    if (left == each || (right < each && Before(At(second.boxes, right), At(first.boxes, left)))) {
      Append(merged, second, right++);
    } else {
      Append(merged, first, left++);
    }
  }
  return merged;
}

void BoxIndex::Bound(Run& run) const {
  for (std::size_t count = run.numbers.size(); count > kFanOut; count /= kFanOut) {
    const std::vector<Range>& below = run.bounds.empty() ? run.boxes : run.bounds.back();
    std::vector<Range> level(count / kFanOut * axes_, {~std::uint64_t{0}, 0});
    for (std::size_t index = 0; index < count; ++index) {
      Range* bound = &level[index / kFanOut * axes_];
      for (const Range range : At(below, index)) {
        *bound = {std::min(bound->low, range.low), std::max(bound->high, range.high)};
        ++bound;
      }
    }
    run.bounds.push_back(std::move(level));
  }
}

void BoxIndex::ForEachMeeting(Ranges box, const std::function<void(std::size_t)>& visit) const {
  for (const Run& run : runs_) {
    Search(run, run.bounds.size(), 0, run.bounds.back().size() / axes_, box, visit);
  }
  Search(newest_, 0, 0, newest_.numbers.size(), box, visit);
}

// Level 0 is the boxes themselves.
void BoxIndex::Search(const Run& run, std::size_t level, std::size_t first, std::size_t count,
                      Ranges box, const std::function<void(std::size_t)>& visit) const {
  const std::vector<Range>& boxes = level == 0 ? run.boxes : run.bounds[level - 1];
  for (std::size_t index = first; index < first + count; ++index) {
    if (!Meet(At(boxes, index), box)) continue;
    if (level == 0) {
      visit(run.numbers[index]);
    } else {
      Search(run, level - 1, index * kFanOut, kFanOut, box, visit);
    }
  }
}

}  // namespace sluice::geometry
