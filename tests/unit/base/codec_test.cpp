#include "base/codec.h"

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "sim/fakes/rng.h"
#include "support/results.h"

namespace sluice {
namespace {

using test::Must;

struct Nothing {
  bool operator==(const Nothing&) const = default;
};

struct Everything {
  std::int64_t negative = 0;
  Generation id{};
  Duration time{};
  std::string text;
  std::vector<bool> bits;
  std::array<std::uint16_t, 2> fixed{};
  std::map<std::string, std::set<std::uint32_t>> nested;
  std::optional<Bytes> maybe;
  std::vector<std::variant<Nothing, std::string>> choices;
  bool operator==(const Everything&) const = default;
};

Everything Example() {
  return {std::numeric_limits<std::int64_t>::min(),
          Generation{~std::uint64_t{0}},
          -3s,
          std::string("a\0\xFF", 3),
          {true, false, true},
          {0, 65'535},
          {{"", {}}, {"ranks", {1, 128}}},
          Bytes{std::byte{0x80}},
          {Nothing{}, "two"}};
}

Bytes BytesOf(std::initializer_list<int> values) {
  Bytes bytes;
  for (const int value : values) bytes.push_back(static_cast<std::byte>(value));
  return bytes;
}

TEST(Codec, VarintsOfEveryLengthAreSevenBitsAByteWhateverFollows) {
  for (unsigned bits = 0; bits <= 64; ++bits) {
    const std::uint64_t ones = bits == 0 ? 0 : ~std::uint64_t{0} >> (64 - bits);
    for (const std::uint64_t value : {ones, ones + 1, ones & 0x9E3779B97F4A7C15}) {
      Bytes expected;
      std::uint64_t rest = value;
      for (; rest >= 0x80; rest >>= 7U) expected.push_back(static_cast<std::byte>(rest | 0x80U));
      expected.push_back(static_cast<std::byte>(rest));
      EXPECT_EQ(Encode(value), expected);
      EXPECT_EQ(Decode<std::uint64_t>(expected).value(), value);
      const std::pair followed(value, ~std::uint64_t{0});
      EXPECT_EQ(Decode<std::remove_const_t<decltype(followed)>>(Encode(followed)).value(),
                followed);
    }
  }
  EXPECT_FALSE(Decode<std::uint64_t>(Bytes(10, std::byte{0x80})));
}

TEST(Codec, RoundTripsEveryKindOfField) {
  EXPECT_EQ(Must(Decode<Everything>(Encode(Example()))), Example());
  EXPECT_EQ(Must(Decode<Everything>(Encode(Everything{}))), Everything{});
}

TEST(Codec, WritesVarintsAndLengthsFirst) {
  EXPECT_EQ(Encode(127U), BytesOf({0x7F}));
  EXPECT_EQ(Encode(300U), BytesOf({0xAC, 0x02}));
  EXPECT_EQ(Encode(std::string("hi")), BytesOf({2, 'h', 'i'}));
  EXPECT_EQ(Encode(std::optional(5U)), BytesOf({1, 5}));
  EXPECT_EQ(Encode(std::variant<Nothing, unsigned>(5U)), BytesOf({1, 5}));
}

TEST(Codec, LeavesOutUnsavedFieldsAndWritesThroughPointers) {
  struct Cached {
    Unsaved<int> cache;
    std::shared_ptr<const int> value;
  };
  const Bytes encoded = Encode(Cached{{9}, std::make_shared<int>(4)});
  EXPECT_EQ(encoded, BytesOf({4}));
  const Cached decoded = Must(Decode<Cached>(encoded));
  EXPECT_EQ(decoded.cache.value, 0);
  EXPECT_EQ(*decoded.value, 4);
}

TEST(Codec, RefusesInputThatIsShortOrLong) {
  Bytes encoded = Encode(Example());
  for (std::size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(Decode<Everything>(ByteView(encoded).first(size))) << size;
  }
  encoded.emplace_back();
  EXPECT_FALSE(Decode<Everything>(encoded));
}

TEST(Codec, RefusesValuesThatDoNotFit) {
  EXPECT_FALSE(Decode<std::uint16_t>(Encode(65'536U)));
  EXPECT_FALSE(Decode<std::uint32_t>(Encode(-1)));
  EXPECT_FALSE(Decode<bool>(BytesOf({2})));
  EXPECT_FALSE((Decode<std::variant<Nothing, int>>(BytesOf({2}))));
  EXPECT_FALSE(Decode<std::uint64_t>(Bytes(11, std::byte{0x80})));
  Bytes two_to_the_64 = Encode(std::uint64_t{1} << 63U);
  two_to_the_64.back() = std::byte{2};
  EXPECT_FALSE(Decode<std::uint64_t>(two_to_the_64));
  EXPECT_FALSE(Decode<std::string>(Encode(std::uint64_t{1} << 60U)));
  EXPECT_FALSE(Decode<std::vector<Everything>>(Encode(std::uint64_t{1} << 60U)));
}

TEST(Codec, DamagedInputIsRefusedOrGivesAValueThatRoundTrips) {
  sim::Rng rng(1);
  int accepted = 0;
  for (int trial = 0; trial < 10'000; ++trial) {
    Bytes encoded = Encode(Example());
    rng.Pick(encoded) = static_cast<std::byte>(rng.Next());
    if (const Result<Everything> decoded = Decode<Everything>(encoded)) {
      ASSERT_EQ(Must(Decode<Everything>(Encode(*decoded))), *decoded);
      ++accepted;
    }
  }
  EXPECT_GT(accepted, 0);
}

}  // namespace
}  // namespace sluice
