// A hash of a fixed array's values that does not depend on how the array is cut: the sum of one
// hash for each element, with its place. An element that holds the fill value counts as a hole.
#pragma once

#include "base/basics.h"
#include "protocol/terms.h"
#include "sluice/model.h"

namespace sluice::client {

struct FixedTally {
  std::uint64_t hash = 0;
  core::FixedCount count{};
  core::FixedCounts bands{};
};

// Of what is stored of a checked piece that is not empty. The ledger keeps such sums, so this never
// changes.
[[nodiscard]] FixedTally TallyOf(const Source& piece, const ArraySpec& array);

}  // namespace sluice::client
