// Turns version 1 records into those of version 2, as release 0.2.0 did. That release's entries are
// applied to the result, so this may not change.
#pragma once

#include "migration/v1/state.h"
#include "migration/v2/core/state.h"

namespace sluice::migration {

[[nodiscard]] Declaration Convert(const v1::Declaration& declaration);
// What was kept of freed steps, to recognise a retry, is left out: no client outlives an upgrade.
[[nodiscard]] v2::State Convert(const v1::State& old);

}  // namespace sluice::migration
