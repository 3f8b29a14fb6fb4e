#include "geometry/box_join.h"

#include <algorithm>
#include <array>

namespace sluice::geometry {
namespace {

using Set = std::span<NumberedBox>;

constexpr std::size_t kFewPairs = 512;
constexpr std::size_t kSampled = 8;

struct Divide {
  std::size_t axis = 0;
  std::uint64_t at = 0;

  [[nodiscard]] bool Below(const NumberedBox& box) const { return box.ranges[axis].high <= at; }
  [[nodiscard]] bool Above(const NumberedBox& box) const { return box.ranges[axis].low >= at; }
};

// A set in the order: below a plane, across it, above it.
struct Sides {
  std::size_t below = 0;
  std::size_t above = 0;
};

// Not std::partition, whose order differs between libraries. Gives how many hold.
std::size_t MoveToFront(Set set, const auto& holds) {
  std::size_t count = 0;
  for (NumberedBox& box : set) {
    const bool held = holds(box);
    std::swap(box, set[count]);
    count += held ? 1 : 0;
  }
  return count;
}

Sides Arrange(Set set, const Divide& plane) {
  const std::size_t rest = MoveToFront(set, [&](const auto& box) { return !plane.Above(box); });
  return {MoveToFront(set.first(rest), [&](const auto& box) { return plane.Below(box); }),
          set.size() - rest};
}

std::size_t PairsParted(const Sides& one, const Sides& other) {
  return one.below * other.above + one.above * other.below;
}

class Join {
 public:
  Join(std::size_t axes, const AcceptPair& accept) : axes_(axes), accept_(accept) {}

  // The larger set is dealt out in three, so no pair is looked at twice.
  [[nodiscard]] bool Run(Set large, Set small, bool swapped) const {
    if (large.size() < small.size()) return Run(small, large, !swapped);
    if (small.size() <= 2 || large.size() * small.size() <= kFewPairs)
      return CompareAll(large, small, swapped);
    const Divide plane = Choose(large, small);
    const Sides dealt = Arrange(large, plane);
    const Sides shared = Arrange(small, plane);
    if (PairsParted(dealt, shared) < large.size() * small.size() / 16) {
      const std::size_t half = large.size() / 2;
      return Run(large.first(half), small, swapped) || Run(large.subspan(half), small, swapped);
    }
    const Set lower = small.first(small.size() - shared.above);
    if (Run(large.first(dealt.below), lower, swapped)) return true;
    MoveToFront(lower, [&](const auto& box) { return plane.Below(box); });
    return Run(large.last(dealt.above), small.subspan(shared.below), swapped) ||
           Run(large.first(large.size() - dealt.above).subspan(dealt.below), small, swapped);
  }

 private:
  // The one that parts the most pairs of a sample, among the medians of its faces.
  [[nodiscard]] Divide Choose(Set one, Set other) const {
    std::array<NumberedBox, 2 * kSampled> sample{};
    for (std::size_t place = 0; place < kSampled; ++place) {
      sample[place] = one[(2 * place + 1) * one.size() / (2 * kSampled)];
      sample[kSampled + place] = other[(2 * place + 1) * other.size() / (2 * kSampled)];
    }
    Divide best;
    std::size_t most = 0;
    for (std::size_t axis = 0; axis < axes_; ++axis) {
      std::array<std::uint64_t, 4 * kSampled> faces{};
      for (std::size_t place = 0; place < sample.size(); ++place) {
        faces[2 * place] = sample[place].ranges[axis].low;
        faces[2 * place + 1] = sample[place].ranges[axis].high;
      }
      std::ranges::nth_element(faces, faces.begin() + 2 * kSampled);
      const Divide plane{axis, faces[2 * kSampled]};
      std::array<Sides, 2> sides{};
      for (std::size_t place = 0; place < sample.size(); ++place) {
        sides[place / kSampled].below += plane.Below(sample[place]) ? 1 : 0;
        sides[place / kSampled].above += plane.Above(sample[place]) ? 1 : 0;
      }
      if (const std::size_t parted = PairsParted(sides[0], sides[1]); parted > most) {
        best = plane;
        most = parted;
      }
    }
    return best;
  }

  [[nodiscard]] bool CompareAll(Set large, Set small, bool swapped) const {
    for (const NumberedBox& one : large) {
      for (const NumberedBox& other : small) {
        if (!Meet(axes_, one.ranges, other.ranges)) continue;
        if (swapped ? accept_(other.number, one.number) : accept_(one.number, other.number))
          return true;
      }
    }
    return false;
  }

  std::size_t axes_;
  const AcceptPair& accept_;
};

}  // namespace

bool JoinBoxes(std::size_t axes, Set ours, Set theirs, const AcceptPair& accept) {
  return Join(axes, accept).Run(ours, theirs, /*swapped=*/false);
}

}  // namespace sluice::geometry
