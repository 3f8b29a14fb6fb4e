#include "geometry/strided.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <limits>
#include <numeric>
#include <vector>

namespace sluice::geometry {
namespace {

using Counts = std::vector<std::uint64_t>;
using Strides = std::vector<std::int64_t>;

template <class T>
T Between(T low, T high) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<T>(low, high + 1));
}

// A box of some array in memory, and the offset of each of its bytes, worked out the plain way.
struct View {
  Strided pattern;
  std::vector<std::int64_t> offsets;
  std::size_t memory_bytes = 0;
};

// `shuffled`: the axes may be transposed and reversed, so offsets need not ascend.
View AnyView(bool shuffled) {
  const auto element = *rc::gen::element<std::size_t>(1, 2, 3, 4, 8, 16);
  Counts count(Between(0, 4));
  Strides strides(count.size());
  std::vector<std::size_t> order(count.size());
  std::iota(order.rbegin(), order.rend(), 0);
  for (std::size_t i = 1; shuffled && i < order.size(); ++i) {
    std::swap(order[i], order[Between<std::size_t>(0, i)]);
  }
  View view{.memory_bytes = element};
  std::int64_t first = 0;
  for (const std::size_t axis : order) {
    count[axis] = Between(1, count.size() <= 2 ? 40 : 6);
    strides[axis] = static_cast<std::int64_t>(view.memory_bytes) * *rc::gen::element(1, 1, 1, 2);
    view.memory_bytes = strides[axis] * (count[axis] + Between(0, 1));
    if (shuffled && Between(0, 3) == 0) {
      first += strides[axis] * static_cast<std::int64_t>(count[axis] - 1);
      strides[axis] = -strides[axis];
    }
  }
  view.pattern = Strided::Of(count, strides, element);
  view.pattern.offset = first;

  view.offsets = {first};
  count.push_back(element);
  strides.push_back(1);
  for (std::size_t axis = 0; axis < count.size(); ++axis) {
    for (const std::int64_t outer : std::exchange(view.offsets, {})) {
      for (std::int64_t i = 0; std::cmp_less(i, count[axis]); ++i) {
        view.offsets.push_back(outer + i * strides[axis]);
      }
    }
  }
  return view;
}

Bytes Numbered(std::size_t size) {
  Bytes bytes(size);
  for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<std::byte>(1 + i % 251);
  return bytes;
}

TEST(Strided, GatherAndScatterMoveExactlyTheirPositions) {
  EXPECT_TRUE(rc::check([] {
    const View view = AnyView(true);
    RC_ASSERT(view.pattern.bytes() == view.offsets.size());
    const auto from = Between<std::size_t>(0, view.offsets.size());
    const auto to = Between<std::size_t>(from, view.offsets.size());
    const Bytes memory = Numbered(view.memory_bytes);
    Bytes expected_packed;
    Bytes expected_memory(memory.size());
    for (std::size_t position = from; position < to; ++position) {
      const std::int64_t offset = view.offsets[position];
      RC_ASSERT(view.pattern.OffsetOf(position) == offset);
      expected_packed.push_back(expected_memory[offset] = memory[offset]);
    }

    Bytes packed(to - from);
    Gather(memory.data(), view.pattern, from, packed);
    RC_ASSERT(std::ranges::equal(packed, expected_packed));
    Bytes scattered(memory.size());
    Scatter(packed, scattered.data(), view.pattern, from);
    RC_ASSERT(std::ranges::equal(scattered, expected_memory));
    Bytes streamed(memory.size());
    Scatterer(kGiB).Scatter(packed, streamed.data(), view.pattern, from);
    RC_ASSERT(std::ranges::equal(streamed, expected_memory));
  }));
}

TEST(Strided, AHugeOutputGetsRunsOfAnyLengthAtAnyAlignment) {
  for (std::int64_t offset = 0; std::cmp_less(offset, kCacheLineBytes); ++offset) {
    for (std::uint64_t run = 1; run < 3000; run += run < 330 ? 1 : 421) {
      const Strided pattern{offset, run, {{3, static_cast<std::int64_t>(run) + 5}}};
      const Bytes packed = Numbered(pattern.bytes());
      Bytes expected(packed.size() + 3 * kCacheLineBytes);
      Bytes streamed = expected;
      Scatter(packed, expected.data(), pattern, 0);
      Scatterer(kGiB).Scatter(packed, streamed.data(), pattern, 0);
      ASSERT_EQ(streamed, expected) << run << " bytes at " << offset;
    }
  }
}

TEST(Strided, PositionsBeforeAndWithinAgreeWithTheOffsets) {
  EXPECT_TRUE(rc::check([] {
    const View view = AnyView(false);
    const auto limit = Between<std::int64_t>(0, view.memory_bytes + 1);
    const std::size_t before = std::ranges::lower_bound(view.offsets, limit) - view.offsets.begin();
    RC_ASSERT(view.pattern.PositionsBefore(limit) == before);
    RC_ASSERT(view.pattern.Within(0, before, limit));
    RC_ASSERT(!view.pattern.Within(0, before + 1, limit));
  }));
}

TEST(Strided, OfFindsTheLongestRuns) {
  EXPECT_TRUE(Strided::Of(Counts{3, 4, 5}, {}, 8).axes.empty());
  EXPECT_EQ(Strided::Of(Counts{3, 1, 5}, Strides{40, 7, 8}, 8).run_bytes, 120);
  const Strided rows = Strided::Of(Counts{3, 4, 5}, Strides{256, 64, 8}, 8);
  EXPECT_EQ(rows.run_bytes, 40);
  ASSERT_EQ(rows.axes.size(), 1);
  EXPECT_EQ(rows.axes[0].count, 12);
  EXPECT_EQ(Strided::Of(Counts{3, 0}, {}, 8).bytes(), 0);
}

TEST(Strided, GatherRepeatsABroadcastElement) {
  const Bytes memory = Numbered(1);
  Bytes packed(5);
  Gather(memory.data(), Strided::Of(Counts{5}, Strides{0}, 1), 0, packed);
  EXPECT_EQ(packed, Bytes(5, memory[0]));
}

TEST(Strided, WithinAllowsAPatternThatStartsBeforeTheRange) {
  const Strided pattern{-100, 10, {{20, 50}}};
  EXPECT_TRUE(pattern.Within(20, 40, 60));
  EXPECT_FALSE(pattern.Within(19, 40, 60));
}

TEST(Strided, WithinRefusesMalformedPatterns) {
  constexpr auto kHuge = std::numeric_limits<std::int64_t>::max();
  constexpr auto kAll = std::numeric_limits<std::uint64_t>::max();
  for (const Strided& bad : {
           Strided{0, 0, {}},
           Strided{0, kAll, {}},
           Strided{kHuge, 8, {}},
           Strided{0, 8, {{0, 8}}},
           Strided{0, 8, {{2, 7}}},
           Strided{64, 8, {{2, -8}}},
           Strided{0, 8, {{2, 16}, {2, 16}}},
           Strided{0, 8, {{kAll, 8}}},
           Strided{0, 8, {{3, kHuge}}},
       }) {
    EXPECT_FALSE(bad.Within(0, 1, kAll)) << bad.offset << " " << bad.run_bytes;
  }
  EXPECT_FALSE((Strided{0, 8, {}}.Within(5, 4, kAll)));
}

}  // namespace
}  // namespace sluice::geometry
