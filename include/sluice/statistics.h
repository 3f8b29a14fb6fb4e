// What the nodes can tell of an array without sending its values.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>

#include "sluice/model.h"

namespace sluice {

struct Region {
  std::string array;         // It must not be complex.
  std::optional<Box> box{};  // None: the whole array.
  // Marks are a fill value other than 0, and the attributes _FillValue and missing_value.
  bool skips_marks = true;
};

// Of the values as they are stored, without holes, NaNs and marks.
struct Statistics {
  std::uint64_t count = 0;  // If it is 0, the next three are NaN.
  double minimum = std::numeric_limits<double>::quiet_NaN();
  double maximum = std::numeric_limits<double>::quiet_NaN();
  double mean = std::numeric_limits<double>::quiet_NaN();
  // Of an array of integers, which a double may round. Cast those of a uint64.
  std::int64_t integer_minimum = 0;
  std::int64_t integer_maximum = 0;
};

}  // namespace sluice
