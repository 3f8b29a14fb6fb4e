// Blocks that are like models' fields, with every oddity that the codec has a case for. They are
// made with integers, and so are the same everywhere. The golden blocks depend on them.
#pragma once

#include <cstring>
#include <random>

#include "packing/block_codec.h"
#include "packing/float_bits.h"

namespace sluice::packing {

struct SampleBlock {
  Grid grid;
  Bytes raw;

  // Empty if it stays raw.
  [[nodiscard]] Bytes Packed(const Kernels& kernels = *UsableKernels().front()) const {
    Bytes room(RoomToPack(raw.size()));
    const ByteView packed = ByteView(room).first(PackBlock(raw, grid, room, kernels));
    return {packed.begin(), packed.end()};
  }
};

// The bits of `number` / 2^40, as a float64.
inline std::uint64_t FixedToFloat64(std::int64_t number) {
  const std::uint64_t size = std::abs(number);
  if (size == 0) return 0;
  const std::uint64_t width = std::bit_width(size);
  return (number < 0 ? Float64::kSign : 0) | (982 + width) << 52U |
         size << (64 - width) << 1U >> 12U;
}

inline SampleBlock SampleBlockOf(std::uint64_t seed, std::size_t most_bytes = kMaxBlockBytes) {
  std::mt19937_64 random(seed);
  const auto pick = [&](std::initializer_list<std::uint64_t> choices) {
    return std::data(choices)[random() % choices.size()];
  };
  const auto dtype = static_cast<DType>(seed % 16 < 12 ? seed % 16 : 8 + seed % 2);
  const std::size_t parts = dtype >= DType::kComplex64 ? 2 : 1;
  const std::size_t bytes = SizeOf(dtype) / parts;
  const std::size_t most = most_bytes / SizeOf(dtype);
  const std::size_t count = pick({most, most - random() % 70, random() % most, random() % 100});
  const std::uint64_t row = pick({1, 3, 15, 16, 17, 47, 64, 127, 660, 6000});
  const std::uint64_t rows = pick({1, 2, 5, 48});
  const std::uint64_t noise = std::uint64_t{1} << pick({0, 8, 24, 38});
  const std::uint64_t offset = pick({0, 1ULL << 46U});
  const std::uint64_t zeros = pick({0, 0, 3 * bytes, 5 * bytes, 7 * bytes});
  const std::uint64_t land = pick({0, 0, 3, 9, 10});
  const std::uint64_t kinds_of_land = pick({1, 1, 2, 6});
  const std::uint64_t first_land = random() % 6;
  const std::uint64_t odd_one_in = pick({~0ULL, ~0ULL, 3000, 20});
  const std::uint64_t fading = pick({0, 0, 45});
  const auto wave = [](std::uint64_t at, std::int64_t half) {
    const std::int64_t phase = static_cast<std::int64_t>(at) % (2 * half) - half;
    return phase * (half - std::abs(phase));
  };
  constexpr std::array<std::uint64_t, 6> kLand{0,
                                               Float64::kSign,
                                               0x4415AF1D78B58C40,
                                               0xC08F380000000000,
                                               0x7FF8123412341234,
                                               Float64::kInfinity};

  SampleBlock block{{dtype, row, rows}, Bytes(count * SizeOf(dtype))};
  for (std::size_t index = 0; index < count * parts; ++index) {
    const std::uint64_t at = index / parts;
    const std::uint64_t x = row > 1 ? at % row : at;
    const std::uint64_t y = at / row % rows + 9 * (index % parts);
    const std::int64_t number =
        (wave(x + 5, 101) * wave(y + 20, 67) * 400'009 +
         static_cast<std::int64_t>(offset + at / row / rows * 99'991 + random() % noise)) >>
        at * fading / count;
    const bool is_land = (x / 7 + y / 3) % 10 < land;
    std::uint64_t bits =
        is_land ? kLand[(first_land + random() % kinds_of_land) % 6] : FixedToFloat64(number);
    if (dtype < DType::kFloat32)
      bits = is_land ? bits >> 57U : number >> (44 - std::min<std::size_t>(7 * bytes, 44));
    if (dtype >= DType::kFloat32 && bytes == 4) bits = Narrowed(bits);
    if (!is_land) bits = bits >> zeros << zeros;
    if (random() % odd_one_in == 0) bits = pick({random(), 1, kLand[random() % 6], ~0ULL});
    std::memcpy(&block.raw[index * bytes], &bits, bytes);
  }
  if (random() % 10 == 0) block.grid = {dtype, pick({0, 2, 8192, ~0ULL}), pick({0, 3, ~0ULL})};
  return block;
}

}  // namespace sluice::packing
