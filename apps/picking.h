// The options that choose some of an array's elements.
#pragma once

#include <string>
#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::cli {

// A grid of an array's elements, in the terms of a Target. Points make its last axis.
struct Picked {
  Box box;
  std::vector<std::uint64_t> every{};
  std::uint32_t point_axes = 0;  // How many of the array's last axes the points number, if any.
  std::vector<std::int64_t> points{};
};

// "-" is standard input.
[[nodiscard]] Result<std::string> ReadPointsFile(const std::string& path);

// `slices` is as in NumPy, such as "0,::8,-10:". Axes that it leaves out at the end are whole.
[[nodiscard]] Result<Picked> Pick(const ArraySpec& array, const std::string& slices);
// Each line of `points` has indices along the array's last axes, and `slices` is for the others.
[[nodiscard]] Result<Picked> Pick(const ArraySpec& array, const std::string& slices,
                                  const std::string& points);

}  // namespace sluice::cli
