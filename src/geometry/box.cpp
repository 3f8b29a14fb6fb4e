#include "geometry/box.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/basics.h"

namespace sluice::geometry {
namespace {

// Cuts `region` in two along a face of `cover`, which lies inside it and is smaller.
std::pair<Box, Box> SplitAtFace(const Box& region, const Box& cover) {
  std::size_t axis = 0;
  while (cover.count[axis] == region.count[axis]) ++axis;
  const std::uint64_t cut = cover.start[axis] > region.start[axis]
                                ? cover.start[axis]
                                : cover.start[axis] + cover.count[axis];
  std::pair halves{region, region};
  halves.first.count[axis] = cut - region.start[axis];
  halves.second.start[axis] = cut;
  halves.second.count[axis] -= halves.first.count[axis];
  return halves;
}

std::vector<Box> Clip(const std::vector<Box>& boxes, const Box& region) {
  std::vector<Box> clipped;
  for (const Box& box : boxes) {
    if (auto shared = Intersect(box, region)) clipped.push_back(std::move(*shared));
  }
  return clipped;
}

}  // namespace

std::uint64_t Elements(std::span<const std::uint64_t> count) {
  return std::accumulate(count.begin(), count.end(), std::uint64_t{1}, std::multiplies());
}

bool Inside(const Box& box, std::span<const std::uint64_t> shape) {
  if (box.start.size() != shape.size() || box.count.size() != shape.size()) return false;
  for (std::size_t axis = 0; axis < shape.size(); ++axis) {
    if (box.start[axis] > shape[axis] || box.count[axis] > shape[axis] - box.start[axis]) {
      return false;
    }
  }
  return true;
}

Box Whole(std::span<const std::uint64_t> shape) {
  return {Dims(shape.size()), {shape.begin(), shape.end()}};
}

std::optional<Box> Intersect(const Box& a, const Box& b) {
  Box shared = a;
  for (std::size_t axis = 0; axis < a.start.size(); ++axis) {
    const std::uint64_t low = std::max(a.start[axis], b.start[axis]);
    const std::uint64_t high =
        std::min(a.start[axis] + a.count[axis], b.start[axis] + b.count[axis]);
    if (low >= high) return std::nullopt;
    shared.start[axis] = low;
    shared.count[axis] = high - low;
  }
  return shared;
}

std::vector<Box> Uncovered(const Box& region, std::vector<Box> covers) {
  std::vector<Box> holes;
  std::vector<std::pair<Box, std::vector<Box>>> pending;
  covers = Clip(covers, region);
  pending.emplace_back(region, std::move(covers));
  while (!pending.empty()) {
    auto [part, inside] = std::move(pending.back());
    pending.pop_back();
    std::uint64_t covered = 0;
    for (const Box& cover : inside) covered += Elements(cover.count);
    if (covered >= Elements(part.count)) continue;
    if (inside.empty()) {
      holes.push_back(std::move(part));
      continue;
    }
    const auto [low, high] = SplitAtFace(part, inside[inside.size() / 2]);
    pending.emplace_back(high, Clip(inside, high));
    pending.emplace_back(low, Clip(inside, low));
  }
  return holes;
}

std::string Describe(const Box& box) {
  std::vector<std::string> ranges;
  for (std::size_t axis = 0; axis < std::min(box.start.size(), box.count.size()); ++axis) {
    ranges.push_back(fmt::format("{}:{}", box.start[axis], box.start[axis] + box.count[axis]));
  }
  return fmt::format("[{}]", fmt::join(ranges, ", "));
}

}  // namespace sluice::geometry
