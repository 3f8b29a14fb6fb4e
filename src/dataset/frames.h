// Reading an archive's chunks, which are Blosc frames. See archive/series/growing_chunk.h.
#pragma once

#include <filesystem>

#include "base/checksum.h"

namespace sluice::dataset {

// No block is so long, so this tells a checksum from the next block. Release 0.4.0 wrote none.
inline constexpr std::uint32_t kChecksumTag = 0xc5c5'c5c5;

// What follows a block of a growing chunk.
[[nodiscard]] inline std::uint64_t TrailerOf(ByteView block) {
  return ChecksumOf(block) << 32U | kChecksumTag;
}

struct Unpacked {
  std::uint64_t first_byte = 0;
  Bytes values{};
};

// At least the bytes from `first` to `end` of a chunk that has `chunk_bytes`. Of one that `grows`
// it reads only their blocks.
[[nodiscard]] Result<Unpacked> Unpack(const std::filesystem::path& chunk, bool grows,
                                      std::uint64_t chunk_bytes, std::uint64_t first,
                                      std::uint64_t end);

}  // namespace sluice::dataset
