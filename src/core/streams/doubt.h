// What a salvage (recovery/salvage.h) costs one stream.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Then something would be lost with it.
[[nodiscard]] bool HasAcknowledgedPut(const StagedStep& staged);

// Of a stream that is still in the era before the salvage.
[[nodiscard]] std::vector<Step> StepsToDrop(const State& state, const Stream& stream);
// Brings its record into the present era. A dormant stream's waits until it is recalled.
void SalvageRecord(const State& state, Stream& stream);

}  // namespace sluice::core
