#include "archive/compression.h"

#include <blosc.h>

namespace sluice::archive {
namespace {

constexpr int kLevel = 1;
constexpr int kThreads = 1;

static_assert(kFrameHeaderBytes == BLOSC_MAX_OVERHEAD);

}  // namespace

ByteView Compress(ByteView values, std::size_t element_bytes, Compressor compressor,
                  std::size_t block_bytes) {
  thread_local Bytes frame;
  const std::size_t room = values.size() + kFrameHeaderBytes;
  if (frame.size() < room) frame = Bytes(room);
  const char* name = compressor == Compressor::kZstd ? BLOSC_ZSTD_COMPNAME : BLOSC_LZ4_COMPNAME;
  const int bytes =
      blosc_compress_ctx(kLevel, BLOSC_SHUFFLE, element_bytes, values.size(), values.data(),
                         frame.data(), room, name, block_bytes, kThreads);
  Check(bytes > 0, "a frame has room for its values");
  return ByteView(frame).first(bytes);
}

bool Decompress(ByteView frame, ByteSpan values) {
  std::size_t bytes = 0;
  return blosc_cbuffer_validate(frame.data(), frame.size(), &bytes) == 0 &&
         bytes == values.size() &&
         blosc_decompress_ctx(frame.data(), values.data(), bytes, kThreads) == std::ssize(values);
}

Json CompressorJson() {
  return {{"id", "blosc"},
          {"cname", BLOSC_ZSTD_COMPNAME},
          {"clevel", kLevel},
          {"shuffle", BLOSC_SHUFFLE},
          {"blocksize", 0}};
}

}  // namespace sluice::archive
