// The elements that one of netCDF's calls writes or reads.
#pragma once

#include <array>
#include <numeric>
#include <span>
#include <vector>

#include "sluice/model.h"

namespace sluice::netcdf {

// The indices start + i * stride along each axis, for i below count. No strides: all are 1.
struct Slab {
  std::span<const std::size_t> start;
  std::span<const std::size_t> count;
  std::span<const std::ptrdiff_t> stride{};

  [[nodiscard]] std::size_t Stride(std::size_t axis) const {
    return stride.empty() ? 1 : static_cast<std::size_t>(stride[axis]);
  }
  [[nodiscard]] std::size_t elements() const {
    return std::accumulate(count.begin(), count.end(), std::size_t{1}, std::multiplies());
  }
  [[nodiscard]] Slab WithoutFirstAxis() const {
    return {start.subspan(1), count.subspan(1), stride.empty() ? stride : stride.subspan(1)};
  }
};

[[nodiscard]] inline std::uint64_t ElementsOf(const Box& box) {
  return std::accumulate(box.count.begin(), box.count.end(), std::uint64_t{1}, std::multiplies());
}

// In bytes, of packed elements.
[[nodiscard]] inline std::vector<std::int64_t> StridesOf(std::span<const std::uint64_t> shape,
                                                         DType dtype) {
  std::vector<std::int64_t> strides(shape.size());
  std::uint64_t stride = SizeOf(dtype);
  for (std::size_t axis = shape.size(); axis-- > 0; stride *= shape[axis]) {
    strides[axis] = static_cast<std::int64_t>(stride);
  }
  return strides;
}

// Calls visit(first element of the variable, first element of the slab, how many) for each run of
// elements that are neighbours in both.
template <class Visit>
void ForEachRun(const std::vector<std::uint64_t>& shape, Slab slab, Visit visit) {
  const std::size_t elements = slab.elements();
  std::size_t outer = shape.size();
  std::size_t run = 1;
  while (outer > 0 && slab.Stride(outer - 1) == 1) {
    run *= slab.count[--outer];
    if (slab.count[outer] != shape[outer]) break;
  }
  std::array<std::size_t, kMaxAxes> index{};
  for (std::size_t done = 0; done < elements; done += run) {
    std::size_t offset = 0;
    for (std::size_t axis = 0; axis < shape.size(); ++axis) {
      offset = offset * shape[axis] + slab.start[axis] + index[axis] * slab.Stride(axis);
    }
    visit(offset, done, run);
    for (std::size_t axis = outer; axis-- > 0;) {
      if (++index[axis] < slab.count[axis]) break;
      index[axis] = 0;
    }
  }
}

}  // namespace sluice::netcdf
