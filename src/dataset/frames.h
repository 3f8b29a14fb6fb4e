// Reading an archive's chunks, which are Blosc frames. See archive/series/growing_chunk.h.
#pragma once

#include <filesystem>
#include <optional>

#include "base/checksum.h"

namespace sluice::dataset {

// No block is so long, so this tells a checksum from the next block. Release 0.4.0 wrote none.
inline constexpr std::uint32_t kChecksumTag = 0xc5c5'c5c5;

// Shuffled, not split, and by zstd.
inline constexpr unsigned kGrowingFlags = 0x91;

// What follows a block of a growing chunk.
[[nodiscard]] inline std::uint64_t TrailerOf(ByteView block) {
  return ChecksumOf(block) << 32U | kChecksumTag;
}

struct Unpacked {
  std::uint64_t first_byte = 0;
  Bytes values{};
};

// What the description says of a chunk.
struct ChunkFile {
  std::filesystem::path path;
  std::uint64_t bytes = 0;
  std::size_t element_bytes = 0;
  bool grows = false;
  std::optional<Checksum> checksum{};  // Of the values of one that does not.
};

// At least its bytes from `first` to `end`. Of one that grows it reads only their blocks.
[[nodiscard]] Result<Unpacked> Unpack(const ChunkFile& described, std::uint64_t first,
                                      std::uint64_t end);

}  // namespace sluice::dataset
