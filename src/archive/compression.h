// Chunks are compressed by Blosc, which every reader of Zarr knows. See journal/archive.md.
#pragma once

#include "archive/record_json.h"

namespace sluice::archive {

enum class Compressor : std::uint8_t {
  kZstd,  // For all that Zarr's readers see.
  kLz4,   // For files that are soon deleted.
};

// A frame is at most so much longer than its values.
inline constexpr std::size_t kFrameHeaderBytes = 16;

// Gives a frame, which lies in the calling thread's own memory until its next call. The values are
// compressed in blocks of `block_bytes`, each by itself.
[[nodiscard]] ByteView Compress(ByteView values, std::size_t element_bytes,
                                Compressor compressor = Compressor::kZstd,
                                std::size_t block_bytes = kMiB);
// False unless `frame` is one, of just as many bytes as `values` takes.
[[nodiscard]] bool Decompress(ByteView frame, ByteSpan values);

// As a Zarr array names kZstd.
[[nodiscard]] Json CompressorJson();

}  // namespace sluice::archive
