#include "geometry/picks.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

#include "base/codec.h"
#include "geometry/strided.h"

namespace sluice::geometry {
namespace {

using Numbers = std::vector<std::int64_t>;

std::int64_t Below(std::int64_t limit) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange<std::int64_t>(0, limit));
}

// At least one index below `extent`. They ascend, and are often consecutive.
Numbers AnyIndices(std::int64_t extent) {
  const std::int64_t first = Below(extent);
  const std::int64_t sparseness = 1 + Below(4);
  Numbers indices{first};
  for (std::int64_t index = first + 1, end = first + Below(2 * extent);
       index < std::min(end, extent); ++index) {
    if (Below(sparseness) == 0) indices.push_back(index);
  }
  return indices;
}

Numbers ValuesOf(const Choice& choice) {
  Numbers values;
  for (std::uint64_t at = 0; at < choice.count; ++at) values.push_back(choice[at]);
  return values;
}

// Chosen elements of a packed array, and the offset of each of their bytes.
struct Chosen {
  Strided pattern;
  Numbers offsets;
  std::int64_t array_bytes = 0;
};

Chosen AnyChosen(bool shuffled) {
  const auto element = *rc::gen::element<std::int64_t>(1, 4, 8, 70);
  Chosen chosen{{.run_bytes = static_cast<std::uint64_t>(element)}, Numbers(element), element};
  std::iota(chosen.offsets.begin(), chosen.offsets.end(), 0);
  for (std::int64_t axes = 1 + Below(3); axes > 0; --axes) {
    const std::int64_t extent = 1 + Below(12);
    Numbers indices = AnyIndices(extent);
    if (shuffled) std::ranges::shuffle(indices, std::mt19937(Below(1000)));
    chosen.pattern.Repeat(Choice::Of(Picks(indices)), chosen.array_bytes);
    Numbers offsets;
    for (const std::int64_t index : indices) {
      for (const std::int64_t inner : chosen.offsets) {
        offsets.push_back(index * chosen.array_bytes + inner);
      }
    }
    chosen.offsets = std::move(offsets);
    chosen.array_bytes *= extent;
  }
  return chosen;
}

TEST(Picks, ChoicesMeetInWhatTheyShare) {
  EXPECT_TRUE(rc::check([] {
    const Numbers first = AnyIndices(60);
    const Numbers second = AnyIndices(60);
    Numbers shared;
    std::ranges::set_intersection(first, second, std::back_inserter(shared));
    const Choice a = Choice::Of(Picks(first));
    const Choice b = Choice::Of(Picks(second));
    const SharedIndices meeting = Meet(a, b);
    RC_ASSERT(ValuesOf(Compose(a, meeting.in_first)) == shared);
    RC_ASSERT(ValuesOf(Compose(b, meeting.in_second)) == shared);
  }));
}

TEST(Picks, AnyPartOfAShuffledPatternIsGatheredAndScattered) {
  EXPECT_TRUE(rc::check([] {
    const auto [pattern, offsets, array_bytes] = AnyChosen(true);
    Bytes array(array_bytes);
    for (std::size_t at = 0; at < array.size(); ++at) array[at] = std::byte(1 + at % 251);
    const std::int64_t from = Below(std::ssize(offsets));
    Bytes packed(1 + Below(std::ssize(offsets) - from));
    Gather(array.data(), pattern, from, packed);
    Bytes expected(array_bytes);
    for (std::size_t at = 0; at < packed.size(); ++at) {
      RC_ASSERT(packed[at] == array[offsets[from + at]]);
      expected[offsets[from + at]] = packed[at];
    }
    Bytes scattered(array_bytes);
    Scatter(packed, scattered.data(), pattern, from);
    RC_ASSERT(scattered == expected);
  }));
}

TEST(Picks, NarrowedPatternsCrossTheWireWithTheSameOffsets) {
  EXPECT_TRUE(rc::check([] {
    const auto [pattern, offsets, array_bytes] = AnyChosen(false);
    const std::int64_t limit = Below(array_bytes + 2);
    RC_ASSERT(std::cmp_equal(pattern.PositionsBefore(limit),
                             std::ranges::lower_bound(offsets, limit) - offsets.begin()));
    const std::int64_t from = Below(std::ssize(offsets));
    const std::int64_t to = from + 1 + Below(std::ssize(offsets) - from);
    Numbers found;
    Narrow(pattern, from, to, [&, bytes = array_bytes](const Strided& part, auto begin, auto end) {
      const Strided sent = Decode<Strided>(Encode(part)).value();
      RC_ASSERT(sent.Within(begin, end, bytes));
      for (auto at = begin; at < end; ++at) found.push_back(sent.OffsetOf(at));
    });
    RC_ASSERT(found == Numbers(offsets.begin() + from, offsets.begin() + to));
  }));
}

TEST(Picks, APeersPicksMustBeAsManyAsItsAxisSaysAndInRange) {
  EXPECT_FALSE((Strided{0, 1, {{3, 1, Picks({0, 2})}}}.Within(0, 1, 100)));
  EXPECT_FALSE((Strided{0, 1, {{2, 1, Picks({0, 100})}}}.Within(0, 2, 100)));
  EXPECT_FALSE(Picks::Unpack(Encode(std::vector<std::uint64_t>{1, ~std::uint64_t{0}})));
}

}  // namespace
}  // namespace sluice::geometry
