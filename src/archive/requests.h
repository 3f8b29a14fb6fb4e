// Cuts what was put of a batch into gets or puts. A repeated import must make the same puts, so the
// cut follows from the manifest alone.
#pragma once

#include <functional>
#include <vector>

#include "archive/chunks.h"

namespace sluice::archive {

// Each chunk is in C order at its offset in `buffer`. It stops at the first error.
[[nodiscard]] Status ForEachRequest(const Manifest& manifest, const Batch& batch, ByteSpan buffer,
                                    const std::function<Status(const std::vector<Target>&)>& send);

}  // namespace sluice::archive
