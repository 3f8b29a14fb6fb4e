// IEEE 754 numbers, as the unsigned integers that have their bits.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>

namespace sluice::packing {

template <class Unsigned, unsigned kMantissa = sizeof(Unsigned) == 4 ? 23 : 52>
struct Float {
  using Bits = Unsigned;
  static constexpr unsigned kMantissaBits = kMantissa;
  static constexpr Bits kSign = Bits{1} << (8 * sizeof(Bits) - 1);
  static constexpr Bits kLeastNormal = Bits{1} << kMantissaBits;
  static constexpr Bits kInfinity = kSign - kLeastNormal;
  static constexpr unsigned kBias = kInfinity >> (kMantissaBits + 1);
};
using Float32 = Float<std::uint32_t>;
using Float64 = Float<std::uint64_t>;

// Divides by 2^bits, to the nearest and with ties to even. `bits` is at least 1.
template <class Bits>
constexpr Bits ShiftRounding(Bits value, unsigned bits) {
  return (value + (Bits{1} << (bits - 1)) - 1 + (value >> bits & 1U)) >> bits;
}

// With so many low bits of the mantissa 0. Unless both are normal numbers, the value stays.
template <class Bits>
constexpr Bits Rounded(Bits value, unsigned dropped_bits) {
  using F = Float<Bits>;
  const Bits magnitude = value & ~F::kSign;
  const Bits rounded = ShiftRounding(magnitude, dropped_bits) << dropped_bits;
  // Each difference has its top bit set if it is negative. SSE2 cannot compare 64 bits.
  const Bits outside = (magnitude - F::kLeastNormal) | (F::kInfinity - 1 - rounded);
  const Bits changes = (outside >> (8 * sizeof(Bits) - 1)) - 1;
  return value ^ ((magnitude ^ rounded) & changes);
}

inline constexpr unsigned kWiderMantissa = Float64::kMantissaBits - Float32::kMantissaBits;
inline constexpr std::uint64_t kWiderBias = 1023 - 127;

// Whether it is finite, and too large to have a float32 within the usual error.
constexpr bool ExceedsFloat32(std::uint64_t value) {
  const std::uint64_t magnitude = value & ~Float64::kSign;
  return magnitude >= std::bit_cast<std::uint64_t>(0x1.ffffffp127) &&
         magnitude < Float64::kInfinity;
}

// The nearest float32. Only an infinity becomes one: other numbers stop at the largest.
constexpr std::uint32_t Narrowed(std::uint64_t value) {
  constexpr std::uint64_t kBias = kWiderBias << Float64::kMantissaBits;
  const std::uint64_t magnitude = value & ~Float64::kSign;
  const std::uint64_t mantissa = magnitude % Float64::kLeastNormal;
  std::uint64_t narrow = 0;
  if (magnitude >= Float64::kInfinity) {
    const std::uint32_t quiet = mantissa != 0 ? Float32::kLeastNormal / 2 : 0;
    narrow = Float32::kInfinity | quiet | mantissa >> kWiderMantissa;
  } else if (magnitude >= kBias + Float64::kLeastNormal) {
    narrow = std::min<std::uint64_t>(ShiftRounding(magnitude - kBias, kWiderMantissa),
                                     Float32::kInfinity - 1);
  } else {
    const auto below = static_cast<unsigned>(kWiderBias + 1 - magnitude / Float64::kLeastNormal);
    narrow = ShiftRounding(mantissa | Float64::kLeastNormal, std::min(kWiderMantissa + below, 63U));
  }
  return static_cast<std::uint32_t>((value & Float64::kSign) >> 32U | narrow);
}

// The same number.
constexpr std::uint64_t Widened(std::uint32_t value) {
  const std::uint64_t sign = std::uint64_t{value & Float32::kSign} << 32U;
  const std::uint64_t magnitude = value & ~Float32::kSign;
  if (magnitude == 0) return sign;
  if (magnitude >= Float32::kInfinity)
    return sign | Float64::kInfinity | magnitude << kWiderMantissa;
  const unsigned below = std::max(std::countl_zero(magnitude) - 40, 0);  // Of a subnormal one.
  return sign | ((magnitude << (kWiderMantissa + below)) +
                 ((kWiderBias - below) << Float64::kMantissaBits));
}

// A float16 as a float32, and back, with every bit kept. These choose by masks, so that they are
// vectorised. Their arithmetic is exact, and so raises no exception.
constexpr std::uint32_t FromFloat16(std::uint32_t value) {
  const std::uint32_t magnitude = value & 0x7fffU;
  const float small = static_cast<float>(static_cast<std::int32_t>(magnitude)) * 0x1p-24F;
  const std::uint32_t is_small = magnitude < 0x400 ? ~0U : 0;
  const std::uint32_t large = (magnitude << 13U) + ((magnitude < 0x7c00 ? 112U : 224U) << 23U);
  return (value ^ magnitude) << 16U | (std::bit_cast<std::uint32_t>(small) & is_small) |
         (large & ~is_small);
}
constexpr std::uint32_t BackToFloat16(std::uint32_t value) {
  const std::uint32_t magnitude = value & ~Float32::kSign;
  const std::uint32_t is_small = 0 - ((magnitude - (113U << 23U)) >> 31U);
  const auto small =
      static_cast<std::int32_t>(std::bit_cast<float>(magnitude & is_small) * 0x1p24F);
  const std::uint32_t large = (magnitude >> 13U & 0x3fffU) | (magnitude >> 16U & 0x4000U);
  return (value ^ magnitude) >> 16U | static_cast<std::uint32_t>(small) | (large & ~is_small);
}

}  // namespace sluice::packing
