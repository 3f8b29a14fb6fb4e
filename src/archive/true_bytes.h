// Some compilers write true as another byte than 1. A bool array with holes is exported as numbers,
// in which true must be 1, so the bytes that an import needs go beside the chunk.
#pragma once

#include <string>

#include "archive/chunks.h"

namespace sluice::archive {

[[nodiscard]] bool HasWideBools(const Manifest& manifest, const Chunk& chunk);
// Leaves 1 for each true, and gives what they were, as Findings has it.
[[nodiscard]] std::string TakeTrueBytes(ByteSpan chunk);
// If they do not fit, it changes nothing, and the chunk's checksum shows that.
void PutTrueBytesBack(const std::string& taken, ByteSpan chunk);

}  // namespace sluice::archive
