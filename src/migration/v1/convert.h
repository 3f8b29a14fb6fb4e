// Turns version 1 records into those of version 2, as release 0.2.0 did. That release's entries are
// applied to the result, so this may not change.
#pragma once

#include "migration/v1/state.h"
#include "migration/v2/core/state.h"

namespace sluice::migration {

[[nodiscard]] Declaration Convert(const v1::Declaration& declaration);
// What was kept of freed steps, to recognise a repeat, is left out.
[[nodiscard]] v2::State Convert(const v1::State& old);
// Only for a ledger that has no entry of 0.2.0.
[[nodiscard]] v2::State ConvertWithFreedSteps(const v1::State& old);

}  // namespace sluice::migration
