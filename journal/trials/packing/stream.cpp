// For links.py: an array as one stream of packed blocks, behind an index of where each starts.
#include <algorithm>
#include <cstring>

#include "packing/block_codec.h"

using namespace sluice;
using namespace sluice::packing;

extern "C" int Pack(const std::byte* raw, int levels, unsigned rows, unsigned row, std::byte* out) {
  const std::size_t bytes = std::size_t{4} * levels * rows * row;
  auto* index = reinterpret_cast<std::uint32_t*>(out);
  *index = 4 * (DivideUp(bytes, kMaxBlockBytes) + 1);
  for (std::size_t at = 0; at < bytes; at += kMaxBlockBytes, ++index) {
    const ByteView block(raw + at, std::min(kMaxBlockBytes, bytes - at));
    std::size_t size = PackBlock(block, {DType::kFloat32, row, rows}, {out + *index, RoomToPack(block.size())});
    if (size == 0) std::memcpy(out + *index, block.data(), size = block.size());
    index[1] = *index + size;
  }
  return *index;
}

extern "C" int Unpack(const std::byte* in, int elements, std::byte* raw) {
  const std::size_t bytes = std::size_t{4} * elements;
  const auto* index = reinterpret_cast<const std::uint32_t*>(in);
  for (std::size_t at = 0; at < bytes; at += kMaxBlockBytes, ++index) {
    const ByteView packed(in + index[0], in + index[1]);
    const ByteSpan block(raw + at, std::min(kMaxBlockBytes, bytes - at));
    if (packed.size() == block.size()) {
      std::memcpy(block.data(), packed.data(), block.size());
    } else if (!UnpackBlock(packed, block)) {
      return 0;
    }
  }
  return 1;
}
