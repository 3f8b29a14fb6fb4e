// xarray masks by converting to float64, which rounds integers beyond 2^53. So an array that has
// such values keeps its marks from Zarr, and names them in an attribute of Sluice's own.
// See journal/what-xarray-misreads.md.
#pragma once

#include "archive/records.h"
#include "sluice/client.h"

namespace sluice::archive {

inline constexpr std::uint64_t kMostExactInteger = std::uint64_t{1} << 53U;
inline constexpr const char* kHiddenMarkAttribute = "sluice_missing_value";

// Whether the step's array has such values, and xarray would show them exactly but for its marks.
[[nodiscard]] Result<bool> HasLargeIntegers(const OpenStep& step, const Manifest& manifest,
                                            std::size_t number, Timeout patience);

// `stored` is as for DescribeArray. Zarr then says nothing of a chunk that has no file.
void HideMarks(ArraySpec& stored);

}  // namespace sluice::archive
