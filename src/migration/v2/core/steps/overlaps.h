// Whether a put's boxes overlap each other, or those of the step's other puts.
#pragma once

#include "migration/v2/core/state.h"

namespace sluice::migration::v2 {

// How a layout that is not in a buffer's tiling stands to it.
enum class Fit : std::uint8_t { kFree, kDisplacesOthers };

// An error if the boxes overlap each other, or a put of this buffer.
[[nodiscard]] Result<Fit> FitOf(const State& state, const Buffer& buffer, Rank participant,
                                const Boxes& boxes);

// For a participant that contradicts itself.
[[nodiscard]] Error Conflict(const Buffer& buffer, Rank participant, std::string_view what);

}  // namespace sluice::migration::v2
