#include "packing/block_codec.h"

#include <gtest/gtest.h>

#include <cfenv>
#include <cmath>

#include "packing/kernels/kernels.h"
#include "packing/unaligned.h"
#include "unit/packing/sample_blocks.h"

namespace sluice::packing {
namespace {

// Each block finds in the thread's memory what another has left there.
TEST(BlockCodec, EveryInstructionSetWritesTheSameBytesAndGetsEveryBitBack) {
  int packed_blocks = 0;
  for (std::uint64_t seed = 0; seed < 1500; ++seed) {
    const SampleBlock block = SampleBlockOf(seed);
    const Bytes packed = block.Packed();
    packed_blocks += packed.empty() ? 0 : 1;
    for (const Kernels* kernels : UsableKernels()) {
      SCOPED_TRACE(testing::Message() << kernels->name << ", seed " << seed);
      ASSERT_TRUE(block.Packed(*kernels) == packed);
      if (packed.empty()) continue;
      Bytes raw(block.raw.size());
      ASSERT_LT(packed.size(), raw.size());
      ASSERT_TRUE(UnpackBlock(packed, raw, *kernels) && raw == block.raw);
    }
  }
  EXPECT_GT(packed_blocks, 1000);
}

TEST(BlockCodec, TakesAnyAlignmentAndAnyFloatingPointMode) {
  std::fesetround(FE_UPWARD);
  std::feclearexcept(FE_ALL_EXCEPT);
  for (std::uint64_t seed = 0; seed < 64; ++seed) {
    const SampleBlock block = SampleBlockOf(seed);
    Bytes memory(1 + block.raw.size() + RoomToPack(block.raw.size()), std::byte{0xA5});
    const ByteSpan raw = ByteSpan(memory).subspan(1, block.raw.size());
    const ByteSpan room = ByteSpan(memory).last(RoomToPack(raw.size()));
    std::ranges::copy(block.raw, raw.begin());
    const ByteView packed = room.first(PackBlock(raw, block.grid, room));
    EXPECT_TRUE(std::ranges::equal(packed, block.Packed())) << seed;
    if (packed.empty()) continue;
    std::ranges::fill(raw, std::byte{});
    EXPECT_TRUE(UnpackBlock(packed, raw) && std::ranges::equal(raw, block.raw)) << seed;
  }
  EXPECT_EQ(std::fetestexcept(FE_ALL_EXCEPT), 0);
  std::fesetround(FE_TONEAREST);
}

TEST(BlockCodec, LeavesNoiseAloneWithoutTryingToPackIt) {
  std::mt19937_64 random(3);
  std::vector<std::uint64_t> noise(kMaxBlockBytes / 8);
  Bytes room(RoomToPack(kMaxBlockBytes));
  for (int turn = 0; turn < 240; ++turn) {
    std::ranges::generate(noise, std::ref(random));
    EXPECT_EQ(PackBlock(std::as_bytes(std::span(noise)), {DType(turn % 12), 64, 48}, room), 0);
  }
  EXPECT_EQ(std::ranges::count(room, std::byte{}), room.size() - 1);
}

// Of a block with rows of 100, whose elements `make` gives from their column and row.
template <class Make>
std::size_t PackedSize(Make make) {
  using T = decltype(make(0, 0));
  SampleBlock block{{DTypeOf<T>(), 100}, Bytes(kMaxBlockBytes)};
  for (int at = 0; at < int(kMaxBlockBytes / sizeof(T)); ++at) {
    Store(&block.raw[at * sizeof(T)], make(at % 100, at / 100));
  }
  const Bytes packed = block.Packed();
  Bytes raw(kMaxBlockBytes);
  EXPECT_TRUE(UnpackBlock(packed, raw) && raw == block.raw);
  return packed.size();
}

TEST(BlockCodec, WhatStandsForLandCostsNextToNothing) {
  std::mt19937 random(5);
  const auto with_land = [](auto land) {
    return PackedSize([&](int x, int y) {
      return x < 20 + y / 8 ? land(x) : static_cast<float>(std::sin(x / 30.) * std::cos(y / 20.));
    });
  };
  const std::size_t usual = with_land([](int) { return 0.F; });
  EXPECT_LT(usual, kMaxBlockBytes / 4);
  EXPECT_EQ(with_land([](int) { return std::nanf("7"); }), usual);
  EXPECT_LT(with_land([](int x) { return x < 10 ? 1e20F : -999.F; }), usual + 100);
  EXPECT_LT(with_land([&](int) { return random() % 2 == 0 ? 0.F : -0.F; }), usual + 1200);
}

TEST(BlockCodec, CoordinatesAndCountersAllButVanish) {
  EXPECT_LT(PackedSize([](int x, int) { return std::sqrt(x + 2); }), kMaxBlockBytes / 40);
  EXPECT_LT(PackedSize([](int, int y) { return std::sqrt(y + 2); }), kMaxBlockBytes / 20);
  EXPECT_LT(PackedSize([](int x, int y) { return std::int64_t{y} * 1000 + x; }),
            kMaxBlockBytes / 40);
}

TEST(BlockCodec, RefusesABlockThatIsCutShortOrRunsOn) {
  for (std::uint64_t seed = 0; seed < 48; ++seed) {
    SampleBlock block = SampleBlockOf(seed, 4 * kKiB);
    Bytes packed = block.Packed();
    for (auto end = packed.begin(); end != packed.end(); ++end) {
      ASSERT_FALSE(UnpackBlock(Bytes(packed.begin(), end), block.raw)) << seed;
    }
    packed.emplace_back();
    EXPECT_FALSE(UnpackBlock(packed, block.raw)) << seed;
  }
}

// So nothing of an earlier block, which may be another user's, comes out.
TEST(BlockCodec, ADamagedBlockGivesTheSameWhateverCameBefore) {
  std::mt19937_64 random(4);
  for (std::uint64_t seed = 0; seed < 400; ++seed) {
    const SampleBlock block = SampleBlockOf(seed, 8 * kKiB);
    const SampleBlock other = SampleBlockOf(seed + 16, 8 * kKiB);
    const Bytes packed = block.Packed();
    for (int turn = 0; turn < 40 && !packed.empty(); ++turn) {
      Bytes damaged = packed;
      damaged[random() % (turn % 2 == 0 ? 21 : packed.size())] ^= std::byte(1U << random() % 8);
      Bytes first(block.raw.size());
      Bytes second(block.raw.size());
      const bool taken = UnpackBlock(damaged, first);
      std::ignore = other.Packed();
      ASSERT_EQ(UnpackBlock(damaged, second, *UsableKernels().back()), taken) << seed;
      ASSERT_TRUE(first == second) << seed;
    }
  }
}

}  // namespace
}  // namespace sluice::packing
