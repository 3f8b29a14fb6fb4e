// A step that is in its folder.
#pragma once

#include <filesystem>
#include <string>

#include "archive/chunks.h"
#include "archive/crew.h"

namespace sluice::archive {

// A complete step of a cluster.
struct LiveStep {
  std::string stream;
  Step step = 0;
  std::uint64_t fingerprint = 0;
  auto operator<=>(const LiveStep&) const = default;
};

// Fails with kDataLost unless the export in `folder` has that very step. Reads no chunk.
[[nodiscard]] Result<Manifest> ReadSaved(const std::filesystem::path& folder, const LiveStep& live);
// Reads the batch's files from `place`, the step's folder, and checks them.
[[nodiscard]] Status LoadChunks(const std::filesystem::path& place, const Manifest& manifest,
                                const Batch& batch, ByteSpan buffer);
// Checks all that an import would.
[[nodiscard]] Status VerifySaved(const std::filesystem::path& folder, const LiveStep& live,
                                 Crew& crew);

}  // namespace sluice::archive
