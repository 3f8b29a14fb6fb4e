// Turns version 1 records into the present ones.
#pragma once

#include "core/state.h"
#include "migration/v1/state.h"

namespace sluice::migration {

[[nodiscard]] Declaration Convert(const v1::Declaration& declaration);
// What was kept of freed steps, to recognise a retry, is left out: no client outlives an upgrade.
[[nodiscard]] core::State Convert(const v1::State& old);

}  // namespace sluice::migration
