// Walking through the points of a box.
#pragma once

#include <algorithm>

#include "sluice/model.h"

namespace sluice::dataset {

// Visits the points of a box, in C order.
template <class Visit>
void ForEachPoint(const Box& box, Visit visit) {
  if (std::ranges::count(box.count, 0) > 0) return;
  for (Dims point = box.start;;) {
    visit(point);
    std::size_t axis = point.size();
    for (; axis > 0 && ++point[axis - 1] == box.start[axis - 1] + box.count[axis - 1]; --axis) {
      point[axis - 1] = box.start[axis - 1];
    }
    if (axis == 0) return;
  }
}

// The point's place in C order among those of `within`, looking only at `axes` axes from `axis`.
inline std::uint64_t PlaceOf(const Dims& point, const Box& within, std::size_t axis,
                             std::size_t axes) {
  std::uint64_t place = 0;
  for (const std::size_t end = axis + axes; axis < end; ++axis) {
    place = place * within.count[axis] + point[axis] - within.start[axis];
  }
  return place;
}
inline std::uint64_t PlaceOf(const Dims& point, const Box& within) {
  return PlaceOf(point, within, 0, point.size());
}

// Visits each run along the last axis, with its first point and its length.
template <class Visit>
void ForEachRow(Box rows, Visit visit) {
  const std::uint64_t length = std::exchange(rows.count[rows.count.size() - 1], 1);
  if (length == 0) return;
  ForEachPoint(rows, [&](const Dims& first) { visit(first, length); });
}

}  // namespace sluice::dataset
