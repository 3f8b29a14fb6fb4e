// xarray shows a missing time as one only where NumPy's dates can hold its array's times. Elsewhere
// it shows the date that the units count from, or fails. A store then has to show it numbers.
// See journal/what-xarray-misreads.md.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "sluice/client.h"

namespace sluice::archive {

struct Times {
  bool misses_some = false;
  // If NumPy's dates cannot hold them: units that mean the same, and that xarray does not decode.
  std::string plain_units{};
  bool operator==(const Times&) const = default;
};

[[nodiscard]] std::string PlainUnits(const std::string& units);

// By name, of the step's arrays that xarray takes for dates, and that are `wanted`.
[[nodiscard]] Result<std::map<std::string, Times>> ExamineTimes(
    const OpenStep& step, const std::function<bool(const std::string&)>& wanted, Timeout patience);

}  // namespace sluice::archive
