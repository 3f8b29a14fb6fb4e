#include "geometry/box_index.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace sluice::geometry {
namespace {

constexpr std::size_t kFanOut = 8;
constexpr std::size_t kShortestRun = 32;

std::vector<NumberedBox> Numbered(std::size_t axes, BoxIndex::Ranges boxes, const auto& number_at) {
  std::vector<NumberedBox> numbered(boxes.size() / axes);
  for (std::uint32_t at = 0; at < numbered.size(); ++at) {
    numbered[at] = {&boxes[at * axes], number_at(at)};
  }
  return numbered;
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

std::size_t BoxIndex::ForEachMeeting(Ranges box,
                                     const std::function<void(std::size_t)>& visit) const {
  std::size_t work = 0;
  for (const Run& run : runs_) {
    work += Search(run, run.bounds.size(), 0, run.bounds.back().size() / axes_, box, visit);
  }
  return work + Search(newest_, 0, 0, newest_.numbers.size(), box, visit);
}

// Level 0 is the boxes themselves.
std::size_t BoxIndex::Search(const Run& run, std::size_t level, std::size_t first,
                             std::size_t count, Ranges box,
                             const std::function<void(std::size_t)>& visit) const {
  const std::vector<Range>& boxes = level == 0 ? run.boxes : run.bounds[level - 1];
  std::size_t work = count;
  for (std::size_t index = first; index < first + count; ++index) {
    if (!Meet(axes_, At(boxes, index).data(), box.data())) continue;
    if (level == 0) {
      visit(run.numbers[index]);
    } else {
      work += Search(run, level - 1, index * kFanOut, kFanOut, box, visit);
    }
  }
  return work;
}

bool BoxIndex::SearchIsCheaperThanJoin(Ranges boxes) const {
  constexpr std::size_t kSampled = 16;
  constexpr std::size_t kJoinWorkPerBox = 32;
  const std::size_t count = boxes.size() / axes_;
  if (count <= 4 * kSampled) return true;
  std::size_t work = 0;
  for (std::size_t sample = 0; sample < kSampled; ++sample) {
    const std::size_t at = (2 * sample + 1) * count / (2 * kSampled);
    work += ForEachMeeting(boxes.subspan(at * axes_, axes_), [](std::size_t /*number*/) {});
  }
  return work / kSampled * count <= kJoinWorkPerBox * (count + added_);
}

bool BoxIndex::FindMeeting(Ranges boxes, const AcceptPair& accept) const {
  bool found = false;
  if (SearchIsCheaperThanJoin(boxes)) {
    for (std::uint32_t at = 0; at < boxes.size() / axes_ && !found; ++at) {
      ForEachMeeting(boxes.subspan(at * axes_, axes_),
                     [&](std::size_t number) { found = found || accept(at, number); });
    }
    return found;
  }
  std::vector<NumberedBox> ours = Numbered(axes_, boxes, std::identity());
  const auto meets = [&](const Run& run) {
    // In pieces, so that it takes little memory however many there are.
    constexpr std::size_t kAtOnce = std::size_t{1} << 16U;
    for (std::size_t first = 0; first < run.numbers.size() && !found; first += kAtOnce) {
      const std::size_t count = std::min(kAtOnce, run.numbers.size() - first);
      std::vector<NumberedBox> theirs =
          Numbered(axes_, Ranges(run.boxes).subspan(first * axes_, count * axes_),
                   [&](std::size_t at) { return run.numbers[first + at]; });
      found = JoinBoxes(axes_, ours, theirs, accept);
    }
    return found;
  };
  return std::ranges::any_of(runs_, meets) || meets(newest_);
}

std::optional<std::pair<std::uint32_t, std::uint32_t>> FindOverlap(std::size_t axes,
                                                                   BoxIndex::Ranges boxes) {
  std::vector<NumberedBox> ours = Numbered(axes, boxes, std::identity());
  std::vector<NumberedBox> again = ours;
  std::optional<std::pair<std::uint32_t, std::uint32_t>> pair;
  JoinBoxes(axes, ours, again, [&](std::uint32_t one, std::uint32_t other) {
    if (one != other) pair = std::minmax(one, other);
    return pair.has_value();
  });
  return pair;
}

}  // namespace sluice::geometry
