// Arrays that have the same values in all of an attempt's steps. Each step holds them, so nothing
// here keeps or frees data. See journal/fixed-arrays.md.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// What the stream notes once this last seal is accepted. It is refused if the step's fixed arrays
// would differ from the stream's. If it `repeats` a put, the step has counted that.
[[nodiscard]] Result<std::optional<FixedArrays>> FixedAfter(const Stream& stream,
                                                            const StagedStep& staged,
                                                            const Commit& seal, bool repeats);

// For a put that has been added to the step.
void CountFixed(State& state, StagedStep& staged, const Commit& put);

}  // namespace sluice::core
