#include "packing/conversion.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "packing/float_bits.h"

namespace sluice::packing {
namespace {

template <class To, class From>
To Converted(const Conversion& conversion, From value) {
  To result{};
  conversion.Apply(std::as_bytes(std::span(&value, 1)),
                   std::as_writable_bytes(std::span(&result, 1)));
  return result;
}

// With long runs of ones and zeros, as ties and the ends of the range have.
template <class Bits>
Bits AwkwardBits(std::mt19937_64& random) {
  const auto run = static_cast<Bits>(~0ULL >> random() % 64 << random() % (8 * sizeof(Bits)));
  return static_cast<Bits>(random() % 2 == 0 ? random() | run : random() & ~run);
}

template <class T, class Bits>
void ExpectBoundedRounding() {
  std::mt19937_64 random(1);
  for (std::uint32_t bits = 1; bits < MantissaBits(DTypeOf<T>()); ++bits) {
    const T fill = 2;
    const Conversion round =
        Conversion::ToStore({.dtype = DTypeOf<T>(), .fill = FillValue(fill), .keep_bits = bits},
                            DTypeOf<T>())
            .value();
    for (int turn = 0; turn < 20'000; ++turn) {
      const auto given = AwkwardBits<Bits>(random);
      const auto stored = Converted<Bits>(round, given);
      const auto value = std::bit_cast<T>(given);
      const auto result = std::bit_cast<T>(stored);
      ASSERT_EQ(Converted<Bits>(round, stored), stored) << "an import rounds again";
      if (stored == given) continue;
      ASSERT_TRUE(std::isnormal(value) && std::isnormal(result) && result != fill) << given;
      ASSERT_LE(std::abs(result - value), std::ldexp(std::abs(value) + 0.L, -1 - int(bits)));
      ASSERT_GE(std::countr_zero(stored), MantissaBits(DTypeOf<T>()) - bits);
    }
  }
}

TEST(Conversion, RoundsWithinItsBound) {
  ExpectBoundedRounding<float, std::uint32_t>();
  ExpectBoundedRounding<double, std::uint64_t>();
}

TEST(FloatBits, NarrowAndWidenAsTheProcessorDoes) {
  std::mt19937_64 random(2);
  const Conversion narrowing = Conversion::ToRead({.dtype = DType::kFloat64}, DType::kFloat32);
  constexpr double kMost = std::numeric_limits<float>::max();
  for (int turn = 0; turn < 2'000'000; ++turn) {
    const auto narrow = AwkwardBits<std::uint32_t>(random);
    if (const double same = std::bit_cast<float>(narrow); !std::isnan(same)) {
      ASSERT_EQ(Widened(narrow), std::bit_cast<std::uint64_t>(same)) << narrow;
    }
    const auto wide = Widened(narrow) ^ AwkwardBits<std::uint64_t>(random) >> random() % 64;
    const auto value = std::bit_cast<double>(wide);
    const auto nearest =
        static_cast<float>(std::isfinite(value) ? std::clamp(value, -kMost, kMost) : value);
    ASSERT_EQ(Narrowed(wide), std::bit_cast<std::uint32_t>(nearest)) << wide;
    ASSERT_EQ(Converted<std::uint32_t>(narrowing, wide), Narrowed(wide)) << wide;
  }
}

}  // namespace
}  // namespace sluice::packing
