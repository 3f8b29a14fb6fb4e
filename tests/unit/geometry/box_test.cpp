// Boxes and their index, against brute force.
#include "geometry/box.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "base/effort.h"
#include "geometry/box_index.h"
#include "sim/fakes/rng.h"

namespace sluice::geometry {
namespace {

using Cells = std::multiset<std::vector<std::uint64_t>>;

Box RandomBox(sim::Rng& rng, std::size_t axes, std::uint64_t span, std::uint64_t longest) {
  Box box;
  for (std::size_t axis = 0; axis < axes; ++axis) {
    box.start.push_back(rng.Below(span));
    box.count.push_back(rng.Between(1, longest));
  }
  return box;
}

Cells CellsOf(const Box& box) {
  Cells cells;
  for (std::uint64_t number = 0; number < Elements(box.count); ++number) {
    std::vector<std::uint64_t> cell = box.start;
    for (std::uint64_t axis = 0, rest = number; axis < cell.size(); rest /= box.count[axis++]) {
      cell[axis] += rest % box.count[axis];
    }
    cells.insert(cell);
  }
  return cells;
}

std::vector<BoxIndex::Range> RangesOf(const Box& box) {
  std::vector<BoxIndex::Range> ranges(box.start.size());
  for (std::size_t axis = 0; axis < ranges.size(); ++axis) {
    ranges[axis] = {box.start[axis], box.start[axis] + box.count[axis]};
  }
  return ranges;
}

TEST(Box, IntersectionHasTheCellsOfBoth) {
  sim::Rng rng(1);
  for (int trial = 0; trial < 2000; ++trial) {
    const Box a = RandomBox(rng, trial % 4, 4, 4);
    const Box b = RandomBox(rng, trial % 4, 4, 4);
    Cells both;
    std::ranges::set_intersection(CellsOf(a), CellsOf(b), std::inserter(both, both.end()));
    const std::optional<Box> shared = Intersect(a, b);
    ASSERT_EQ(shared.has_value(), !both.empty());
    ASSERT_EQ(shared ? CellsOf(*shared) : Cells(), both) << Describe(a) << Describe(b);
  }
}

TEST(Box, HolesHoldEachUncoveredCellOnce) {
  sim::Rng rng(2);
  for (int trial = 0; trial < 1000; ++trial) {
    const Box region = RandomBox(rng, trial % 4, 3, 7);
    Cells expected = CellsOf(region);
    std::vector<Box> covers;
    for (std::uint64_t tries = rng.Below(30); tries > 0; --tries) {
      const Box cover = RandomBox(rng, trial % 4, 8, 4);
      const auto meets = [&](const Box& other) { return Intersect(cover, other).has_value(); };
      if (std::ranges::any_of(covers, meets)) continue;
      covers.push_back(cover);
      for (const auto& cell : CellsOf(cover)) expected.erase(cell);
    }
    Cells found;
    for (const Box& hole : Uncovered(region, covers)) found.merge(CellsOf(hole));
    ASSERT_EQ(found, expected) << "trial " << trial;
  }
}

TEST(Box, InsideIsSafeOnAnyBox) {
  const std::vector<std::uint64_t> shape{4, 6};
  EXPECT_TRUE(Inside(Whole(shape), shape));
  EXPECT_TRUE(Inside({{4, 6}, {0, 0}}, shape));
  EXPECT_FALSE(Inside({{1, 0}, {4, 6}}, shape));
  EXPECT_FALSE(Inside({{2, 0}, {~std::uint64_t{0}, 1}}, shape));
  EXPECT_FALSE(Inside({{~std::uint64_t{0}, 0}, {2, 1}}, shape));
  EXPECT_FALSE(Inside({{0}, {1, 1}}, shape));
  EXPECT_FALSE(Inside({{0, 0}, {1}}, shape));
}

TEST(Box, IsDescribedByHalfOpenRanges) { EXPECT_EQ(Describe({{0, 8}, {4, 4}}), "[0:4, 8:12]"); }

TEST(BoxIndex, FindsEachMeetingBoxOnceAtEverySize) {
  sim::Rng rng(3);
  for (const std::size_t axes : {1, 2, 3, 9}) {
    BoxIndex index(axes);
    std::vector<Box> boxes;
    while (boxes.size() < 600) {
      const Box query = RandomBox(rng, axes, 40, 60);
      std::multiset<std::size_t> expected;
      for (std::size_t number = 0; number < boxes.size(); ++number) {
        if (Intersect(query, boxes[number])) expected.insert(number);
      }
      std::multiset<std::size_t> found;
      index.ForEachMeeting(RangesOf(query), [&](std::size_t number) { found.insert(number); });
      ASSERT_EQ(found, expected) << axes << " axes, " << boxes.size() << " boxes";
      index.Add(RangesOf(boxes.emplace_back(RandomBox(rng, axes, 40, rng.OneOf({2, 40})))));
    }
  }
}

TEST(BoxIndex, OffersEachMeetingPairOfManyBoxesOnce) {
  using Pairs = std::multiset<std::pair<std::uint32_t, std::uint32_t>>;
  sim::Rng rng(4);
  for (int trial = 0; trial < 24; ++trial) {
    const std::size_t axes = rng.OneOf({1, 2, 3, 9});
    const int longest = rng.OneOf({2, 10, 40});
    const auto draw = [&](std::size_t count) {
      std::vector<Range> boxes;
      while (boxes.size() < count * axes) {
        std::ranges::copy(RangesOf(RandomBox(rng, axes, 40, longest)), std::back_inserter(boxes));
      }
      return boxes;
    };
    const std::vector<Range> ours = draw(rng.OneOf({3, 70, 300}));
    const std::vector<Range> theirs = draw(rng.OneOf({1, 100, 500}));
    BoxIndex index(axes);
    Pairs expected;
    for (std::uint32_t their = 0; their < theirs.size() / axes; ++their) {
      index.Add({&theirs[their * axes], axes});
      for (std::uint32_t our = 0; our < ours.size() / axes; ++our) {
        if (Meet(axes, &ours[our * axes], &theirs[their * axes])) expected.emplace(our, their);
      }
    }
    Pairs offered;
    EXPECT_FALSE(index.FindMeeting(ours, [&](std::uint32_t our, std::uint32_t their) {
      offered.emplace(our, their);
      return false;
    }));
    ASSERT_TRUE(offered == expected) << "trial " << trial;
    EXPECT_EQ(index.FindMeeting(ours, [](auto, auto) { return true; }), !expected.empty());
  }
}

TEST(BoxIndex, FindsTheOneOverlapAmongLinesThatCross) {
  constexpr std::uint64_t kSide = 40;
  std::vector<Range> lines;  // Along each axis, in planes of its own.
  for (std::uint64_t a = 0; a < kSide; a += 2) {
    for (std::uint64_t b = 0; b < kSide; b += 2) {
      const Range all{0, kSide};
      lines.insert(lines.end(), {all, {a, a + 1}, {b + 1, b + 2}});
      lines.insert(lines.end(), {{a + 1, a + 2}, all, {b, b + 1}});
      lines.insert(lines.end(), {{a, a + 1}, {b + 1, b + 2}, all});
    }
  }
  EXPECT_FALSE(FindOverlap(3, lines));
  const auto last = static_cast<std::uint32_t>(lines.size() / 3);
  lines.insert(lines.end(), {{17, 18}, {0, 1}, {1, 2}});
  EXPECT_EQ(FindOverlap(3, lines), std::pair(0U, last));
}

TEST(Box, FindingHolesTakesNoTimeThatGrowsWithTheSquareOfTheCovers) {
  constexpr std::uint64_t kRuns = 20'000;
  std::vector<Box> bands;  // Two sorted runs, as from levels that were put apart.
  std::vector<Box> weave;  // Columns beside rows.
  for (const std::uint64_t side : {0, 1}) {
    for (std::uint64_t at = 0; at < 2 * kRuns; at += 2) {
      bands.push_back({{at, side}, {1, 1 + side}});
      weave.push_back(side == 0 ? Box{{0, at}, {2 * kRuns, 1}} : Box{{at, 2 * kRuns}, {1, 5}});
    }
  }
  const Effort effort(1000 * kRuns);
  EXPECT_EQ(Uncovered({{0, 0}, {2 * kRuns, 3}}, bands).size(), kRuns);
  EXPECT_LT(Uncovered({{0, 0}, {2 * kRuns, 2 * kRuns + 5}}, weave).size(), 3 * kRuns);
}

}  // namespace
}  // namespace sluice::geometry
