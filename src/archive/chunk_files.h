// Moves a batch of an export's chunks between a buffer and the step's folder, `place`.
#pragma once

#include <filesystem>

#include "archive/chunks.h"

namespace sluice::archive {

// The files' folders must exist. Sets the chunks' checksums and file sizes in `findings`, which
// other threads may be doing for other batches. `clashes` are those among this batch's arrays.
[[nodiscard]] Status SaveChunks(const std::filesystem::path& place, const Manifest& manifest,
                                const Batch& batch, ByteSpan buffer,
                                const std::set<std::size_t>& clashes, Findings& findings);
// Checks them too.
[[nodiscard]] Status LoadChunks(const std::filesystem::path& place, const Manifest& manifest,
                                const Batch& batch, ByteSpan buffer);

}  // namespace sluice::archive
