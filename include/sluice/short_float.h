// The floats of 16 bits, which C++20 lacks. They have no arithmetic of their own.
#pragma once

#include <bit>
#include <cstdint>

namespace sluice {

template <unsigned kMantissaBits>
struct ShortFloat {
  std::uint16_t bits;

  ShortFloat() = default;
  // The nearest one, with ties to even, whatever the rounding mode. Past the largest, infinity.
  constexpr explicit ShortFloat(double value)
      : bits(Nearest(std::bit_cast<std::uint64_t>(value))) {}

  // The same number.
  constexpr operator float() const {  // NOLINT(*-explicit-*)
    if constexpr (kBias == 127) return std::bit_cast<float>(std::uint32_t{bits} << 16U);
    const std::uint32_t magnitude = bits & 0x7fffU;
    const std::uint32_t shifted = magnitude << (23 - kMantissaBits);
    const auto subnormal = std::bit_cast<std::uint32_t>(static_cast<float>(magnitude) * 0x1p-24F);
    const std::uint32_t finite =
        magnitude >> kMantissaBits == 0 ? subnormal : shifted + ((127 - kBias) << 23U);
    return std::bit_cast<float>((bits & 0x8000U) << 16U |
                                (magnitude < kInfinity ? finite : shifted | 0x7f80'0000U));
  }

 private:
  static constexpr std::uint32_t kInfinity = 0x8000U - (1U << kMantissaBits);
  static constexpr std::uint32_t kBias = kInfinity >> (kMantissaBits + 1);

  static constexpr std::uint16_t Nearest(std::uint64_t wide) {
    constexpr std::uint64_t kOne = std::uint64_t{1} << 52U;
    constexpr std::uint64_t kLeastExponent = 1024 - kBias;
    constexpr unsigned kDropped = 52 - kMantissaBits;
    const std::uint64_t exponent = wide >> 52U & 0x7ffU;
    const std::uint64_t mantissa = wide % kOne;
    const std::uint64_t below = exponent < kLeastExponent ? kLeastExponent - exponent : 0;
    const std::uint64_t shift = kDropped + below < 63 ? kDropped + below : 63;
    const std::uint64_t digits = kOne | mantissa;
    const std::uint64_t rounded =
        ((digits + (std::uint64_t{1} << (shift - 1)) - 1 + (digits >> shift & 1U)) >> shift) +
        ((exponent + below - kLeastExponent) << kMantissaBits);
    std::uint64_t magnitude = rounded < kInfinity ? rounded : kInfinity;
    if (exponent == 0x7ff && mantissa != 0) magnitude |= (kOne / 2 | mantissa) >> kDropped;
    return static_cast<std::uint16_t>((wide >> 48U & 0x8000U) | magnitude);
  }
};

using Float16 = ShortFloat<10>;  // IEEE 754's binary16.
using Bfloat16 = ShortFloat<7>;  // The top half of a float.

}  // namespace sluice
