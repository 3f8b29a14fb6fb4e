#include <gtest/gtest.h>

#include <cmath>

#include "packing/block_codec.h"
#include "packing/conversion.h"

namespace sluice::packing {
namespace {

// Nothing if a value is refused.
template <class To, class From>
std::optional<std::vector<To>> Through(const Conversion& conversion, const std::vector<From>& in) {
  std::vector<To> out(in.size());
  if (!conversion.Apply(as_bytes(std::span(in)), as_writable_bytes(std::span(out)))) return {};
  return out;
}

template <class To, class From>
std::vector<double> StoredIn(ArraySpec array, const std::vector<From>& in) {
  array.dtype = DTypeOf<To>();
  const auto out = Through<To>(Conversion::ToStore(array, DTypeOf<From>()).value(), in);
  return out ? std::vector<double>(out->begin(), out->end()) : std::vector<double>();
}

template <class T>
class ShortFloats : public testing::Test {
 protected:
  static constexpr int kMantissa = MantissaBits(DTypeOf<T>());
  static constexpr int kInfinity = 0x8000 - (1 << kMantissa);

  static T FromBits(int bits) { return std::bit_cast<T>(static_cast<std::uint16_t>(bits)); }
  // By the definition. It takes infinity for the next power of two.
  static double NumberOf(int bits) {
    const int exponent = bits >> kMantissa;
    const int digits = bits % (1 << kMantissa) + (exponent > 0 ? 1 << kMantissa : 0);
    return std::ldexp(digits, std::max(exponent, 1) - (kInfinity >> (kMantissa + 1)) - kMantissa);
  }

  template <class Wide>
  static void ExpectNearestAroundEveryTie() {
    std::vector<Wide> given;
    std::vector<double> nearest;
    for (int bits = 0; bits + 1 < kInfinity; ++bits) {
      const auto low = static_cast<Wide>(NumberOf(bits));
      const auto high = static_cast<Wide>(NumberOf(bits + 1));
      const Wide tie = low + (high - low) / 2;
      given.insert(given.end(), {low, std::nextafter(tie, low), -tie, std::nextafter(tie, high)});
      nearest.insert(nearest.end(), {low, low, bits % 2 == 0 ? -low : -high, high});
    }
    EXPECT_EQ(StoredIn<T>({}, given), nearest);
    for (std::size_t at = 0; at < given.size(); ++at) ASSERT_EQ(float{T(given[at])}, nearest[at]);
    const auto end = static_cast<Wide>((NumberOf(kInfinity - 1) + NumberOf(kInfinity)) / 2);
    EXPECT_TRUE(StoredIn<T>({}, std::vector<Wide>{1, end}).empty());
    EXPECT_TRUE(StoredIn<T>({}, std::vector{std::numeric_limits<Wide>::lowest()}).empty());
    EXPECT_EQ(StoredIn<T>({}, std::vector<Wide>{std::nextafter(end, Wide{}), -INFINITY}),
              (std::vector<double>{NumberOf(kInfinity - 1), -INFINITY}));
    EXPECT_TRUE(std::isnan(StoredIn<T>({}, std::vector<Wide>{NAN}).at(0)));
  }
};
using BothShortFloats = testing::Types<Float16, Bfloat16>;
TYPED_TEST_SUITE(ShortFloats, BothShortFloats, );

TYPED_TEST(ShortFloats, EveryOneWidensToItsNumber) {
  std::vector<TypeParam> all(0x10000);
  for (int bits = 0; bits < 0x10000; ++bits) all[bits] = this->FromBits(bits);
  const ArraySpec array{.dtype = DTypeOf<TypeParam>(),
                        .attributes = {Attribute::Of("missing_value", -9999.0)}};
  const auto singles = Through<float>(Conversion::ToRead(array, DType::kFloat32), all).value();
  const auto doubles = Through<double>(Conversion::ToRead(array, DType::kFloat64), all).value();
  for (int bits = 0; bits < 0x10000; ++bits) {
    const int size = bits % 0x8000;
    for (const double wide : {double{singles[bits]}, doubles[bits]}) {
      ASSERT_EQ(std::signbit(wide), bits != size);
      ASSERT_EQ(std::isnan(wide), size > this->kInfinity);
      ASSERT_EQ(std::isinf(wide), size == this->kInfinity);
      ASSERT_TRUE(size >= this->kInfinity || std::abs(wide) == this->NumberOf(size)) << bits;
    }
  }
}

TYPED_TEST(ShortFloats, AWiderOneBecomesTheNearestOrIsRefused) {
  this->template ExpectNearestAroundEveryTie<float>();
  this->template ExpectNearestAroundEveryTie<double>();
}

TYPED_TEST(ShortFloats, RoundingKeepsItsBoundAndTheMarks) {
  std::vector<TypeParam> all(this->kInfinity);
  for (int bits = 0; bits < this->kInfinity; ++bits) all[bits] = this->FromBits(bits);
  for (int keep = 1; keep < this->kMantissa; ++keep) {
    ArraySpec array{.fill = FillValue(TypeParam(8))};
    array.keep_bits = keep;
    const std::vector<double> stored = StoredIn<TypeParam>(array, all);
    for (int bits = 0; bits < this->kInfinity; ++bits) {
      const double value = all[bits];
      const double unit = std::ldexp(1, std::ilogb(std::max(value, 1e-300)) - keep);
      const double rounded = std::nearbyint(value / unit) * unit;
      const bool stays = bits >> this->kMantissa == 0 || rounded == 8 ||
                         rounded == this->NumberOf(this->kInfinity);
      ASSERT_EQ(stored.at(bits), stays ? value : rounded) << bits << " to " << keep;
    }
  }
}

TEST(ShortFloatMarks, OneThatIsTooLargeComesBackAsItself) {
  const ArraySpec array{.dtype = DType::kFloat16,
                        .attributes = {Attribute::Of("_FillValue", 1e20)},
                        .convertible = true};
  EXPECT_EQ(StoredIn<Float16>(array, std::vector{1e20F, 2.F}), (std::vector<double>{65504, 2}));
  EXPECT_TRUE(StoredIn<Float16>(array, std::vector{2e20}).empty());
  EXPECT_EQ(
      Through<double>(Conversion::ToRead(array, DType::kFloat64), std::vector{Float16(65504)}),
      std::vector{1e20});
}

TEST(ShortFloatPairs, OneKindBecomesTheOtherOrARoundedWiderOne) {
  EXPECT_EQ(StoredIn<Bfloat16>({}, std::vector{Float16(1001)}), std::vector{1000.});
  EXPECT_TRUE(StoredIn<Float16>({}, std::vector{Bfloat16(1e5)}).empty());
  const std::vector many(5000, Float16(1001));
  EXPECT_EQ(StoredIn<float>({.keep_bits = 2}, many), std::vector(5000, 1024.));
  EXPECT_EQ(StoredIn<double>({.keep_bits = 2}, many), std::vector(5000, 1024.));
}

TYPED_TEST(ShortFloats, AFieldPacksAndEveryBitPatternComesBack) {
  for (int odd = 0; odd < 0x10000;) {
    std::vector<TypeParam> field(16'384);
    for (int at = 0; at < std::ssize(field); ++at) {
      field[at] = at < 15'360 ? TypeParam(std::sin(at / 300.)) : this->FromBits(odd++);
    }
    const ByteView raw = as_bytes(std::span(field));
    Bytes room(RoomToPack(raw.size()));
    const std::size_t bytes = PackBlock(raw, {DTypeOf<TypeParam>(), 128, 128}, room);
    ASSERT_LT(bytes, raw.size() / 2);
    Bytes back(raw.size());
    ASSERT_TRUE(UnpackBlock(ByteView(room).first(bytes), back));
    ASSERT_TRUE(std::ranges::equal(back, raw));
  }
}

}  // namespace
}  // namespace sluice::packing
