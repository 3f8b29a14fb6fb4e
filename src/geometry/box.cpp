#include "geometry/box.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/basics.h"
#include "base/effort.h"

namespace sluice::geometry {
namespace {

// A part of the region that is being searched for holes.
struct Part {
  Box box;
  std::vector<const Box*> covers;  // Those that meet it.
};

struct Plane {
  std::size_t axis = 0;
  std::uint64_t at = 0;
};

std::uint64_t EndOf(const Box& box, std::size_t axis) { return box.start[axis] + box.count[axis]; }

bool IsCovered(const Part& part) {
  std::uint64_t covered = 0;
  for (const Box* cover : part.covers) {
    std::uint64_t elements = 1;
    for (std::size_t axis = 0; axis < part.box.count.size(); ++axis) {
      elements *= std::min(EndOf(*cover, axis), EndOf(part.box, axis)) -
                  std::max(cover->start[axis], part.box.start[axis]);
    }
    covered += elements;
  }
  return covered >= Elements(part.box.count);
}

// The median of the covers' faces along one axis, so that parts shrink by halves whatever the
// covers' order. It is the first axis on which that cuts few covers, or else the fewest.
Plane PlaneThrough(const Part& part) {
  Plane best;
  std::size_t fewest = SIZE_MAX;
  std::vector<std::uint64_t> faces;
  for (std::size_t axis = 0; axis < part.box.count.size() && fewest > part.covers.size() / 8;
       ++axis) {
    faces.clear();
    for (const Box* cover : part.covers) {
      if (cover->start[axis] > part.box.start[axis]) faces.push_back(cover->start[axis]);
      if (EndOf(*cover, axis) < EndOf(part.box, axis)) faces.push_back(EndOf(*cover, axis));
    }
    if (faces.empty()) continue;
    const auto median = faces.begin() + (std::ssize(faces) - 1) / 2;
    std::ranges::nth_element(faces, median);
    const std::size_t cut = std::ranges::count_if(part.covers, [&](const Box* cover) {
      return cover->start[axis] < *median && *median < EndOf(*cover, axis);
    });
    if (cut >= fewest) continue;
    fewest = cut;
    best = {axis, *median};
  }
  return best;
}

std::pair<Part, Part> Halve(const Part& part) {
  const auto [axis, at] = PlaneThrough(part);
  Part low{part.box, {}};
  Part high{part.box, {}};
  low.box.count[axis] = at - part.box.start[axis];
  high.box.start[axis] = at;
  high.box.count[axis] -= low.box.count[axis];
  for (const Box* cover : part.covers) {
    if (cover->start[axis] < at) low.covers.push_back(cover);
    if (EndOf(*cover, axis) > at) high.covers.push_back(cover);
  }
  return {std::move(low), std::move(high)};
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

std::vector<Box> Uncovered(const Box& region, const std::vector<Box>& covers) {
  Exert(covers.size() * 4);
  std::vector<Part> pending{{region, {}}};
  for (const Box& cover : covers) {
    if (Intersect(cover, region)) pending.back().covers.push_back(&cover);
  }
  std::vector<Box> holes;
  while (!pending.empty()) {
    Part part = std::move(pending.back());
    pending.pop_back();
    Exert(16 + part.covers.size() * 4);
    if (IsCovered(part)) continue;
    if (part.covers.empty()) {
      holes.push_back(std::move(part.box));
      continue;
    }
    auto [low, high] = Halve(part);
    pending.push_back(std::move(high));
    pending.push_back(std::move(low));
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
