// Stretches of a smooth field with land, in rows of any length. They are made with integers, and so
// are the same everywhere. The golden fragments depend on them.
#pragma once

#include "packing/packed_fragment.h"
#include "unit/packing/sample_blocks.h"

namespace sluice::packing {

// Land is a fill, and now and then NaN.
inline Bytes SampleField(const Stretch& stretch, std::uint64_t wet_tenths) {
  const auto& [grid, bytes, before] = stretch;
  const std::size_t element = SizeOf(grid.dtype);
  const std::size_t word = IsComplex(grid.dtype) ? element / 2 : element;
  Bytes raw(bytes + 2 * element);
  for (std::size_t index = 0; index < raw.size() / word; ++index) {
    const std::uint64_t at = before / element + index * word / element;
    const std::uint64_t x = at % grid.row;
    const std::uint64_t y = at / grid.row % grid.rows;
    const std::uint64_t level = at / grid.row / grid.rows;
    std::uint64_t bits = 4096 + 3 * x + 5 * y + 7 * level + x * y % 3;
    if (grid.dtype >= DType::kFloat32)
      bits = FixedToFloat64(static_cast<std::int64_t>(bits << 32U));
    if ((x / 7 + y / 3) % 10 >= wet_tenths) {
      bits = at % 997 == 0 ? 0x7FF8123412341234U : 0x4415AF1D78B58C40U;
    }
    if (grid.dtype >= DType::kFloat32 && word <= 4) bits = Narrowed(bits) >> (32 - 8 * word);
    std::memcpy(&raw[index * word], &bits, word);
  }
  const ByteView own = ByteView(raw).subspan(before % element, bytes);
  return {own.begin(), own.end()};
}

// `litter` is what the packer finds in its memory.
inline Bytes PackedField(ByteView raw, const Stretch& stretch, std::byte litter = {}) {
  Bytes work(kWorkBytes, litter);
  Bytes packed(raw.size() + 4 * kKiB, litter);
  packed.resize(PackFragment(raw, {&stretch, 1}, work, packed));
  return packed;
}

inline std::optional<Bytes> UnpackedFragment(ByteView packed) {
  const auto fragment = PackedFragment::Open(packed);
  Bytes room(kUnpackingBytes);
  Bytes raw;
  const auto append = [&](auto, ByteView more) { raw.insert(raw.end(), more.begin(), more.end()); };
  if (!fragment || !fragment->Unpack(0, fragment->span(), room, append)) return std::nullopt;
  return raw;
}

}  // namespace sluice::packing
