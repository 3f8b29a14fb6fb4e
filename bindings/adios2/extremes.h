// Finds the least and the most of a variable's values, for ADIOS2's Min and Max.
#pragma once

#include <limits>

#include "catalog.h"
#include "geometry/strided.h"
#include "patience.h"
#include "ranks.h"
#include "sluice/client.h"

namespace sluice::adios {

inline constexpr long double kInfinity = std::numeric_limits<long double>::infinity();

// The least value, and the most negated, so that one reduction finds both. NaN is passed over.
using Range = std::pair<long double, long double>;

void Widen(Range& range, const Range& by);
[[nodiscard]] Range RangeOf(const std::string& type, const std::byte* data,
                            const geometry::Strided& pattern);
[[nodiscard]] Extremes ExtremesOf(const std::string& type, const Range& range);
[[nodiscard]] Extremes ExtremesOfValue(const std::string& type, const std::string& value);

[[nodiscard]] std::vector<Box> HolesOf(const OpenStep& step, const std::string& array,
                                       const Patience& patience);

// Of what was put of each region, as a get of the variable's type gives it.
[[nodiscard]] std::vector<Range> ReadRanges(const OpenStep& step, std::span<const Region> regions,
                                            const std::vector<Variable>& variables,
                                            const Patience& patience);

// Of each variable. It is collective, and each rank asks for a share.
[[nodiscard]] std::vector<Extremes> ReadExtremes(const OpenStep& step,
                                                 const std::vector<Variable>& variables,
                                                 const Ranks& ranks, const Patience& patience);

}  // namespace sluice::adios
