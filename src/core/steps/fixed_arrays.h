// Arrays that have the same values in all of an attempt's steps. Each step holds them, so nothing
// here keeps or frees data. See journal/fixed-arrays.md.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

// What the stream notes once this last seal is accepted. It is refused if the step's fixed arrays
// would differ from the stream's. `added` is the seal's own sum, or 0 if the step has counted that.
[[nodiscard]] Result<std::optional<FixedArrays>> FixedAfter(const Stream& stream,
                                                            const StagedStep& staged,
                                                            const Commit& seal,
                                                            std::uint64_t added);

}  // namespace sluice::core
