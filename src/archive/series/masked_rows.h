// A period that has taken in an aborted step, or has lost steps with their sums, has no right mean.
// Its row is set aside, and holds missing values in the store. Only its time stays.
#pragma once

#include "archive/series/catalog.h"
#include "archive/series/step_log.h"

namespace sluice::archive {

// The log's whole rows that must be masked, and are not yet.
[[nodiscard]] std::set<std::uint64_t> RowsToMask(const Catalog& catalog, const StepLog& log);
[[nodiscard]] bool IsMaskedWithItsRow(const Series& series);

}  // namespace sluice::archive
