// Whether a put's boxes overlap each other, or those of the step's other puts.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// How a layout that is not in a step's tiling stands to it.
enum class Fit : std::uint8_t { kFree, kDisplacesOthers };

// An error if the boxes overlap each other, or a put of this step.
[[nodiscard]] Result<Fit> FitOf(const State& state, const StagedStep& staged, Rank participant,
                                const Boxes& boxes);

// For a participant that contradicts itself.
[[nodiscard]] Error Conflict(const StagedStep& staged, Rank participant, std::string_view what);

// Whether a put of the step meets the first box of any of the arrays.
[[nodiscard]] bool StartsOnPut(const StagedStep& staged, const Boxes& boxes);

}  // namespace sluice::core
