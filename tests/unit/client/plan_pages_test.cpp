// A plan comes in bounded pages, which add up to the whole of it.
#include "client/pieces/plan_pages.h"

#include <gtest/gtest.h>

#include <set>
#include <tuple>

#include "core/steps/plans.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

constexpr std::uint64_t kSide = 60;
constexpr Rank kRanks = 3;

class Pages : public testing::Test {
 protected:
  Pages() { Put(0, /*by_columns=*/true, kRanks); }

  void Put(Step step, bool by_columns, Rank ranks) {
    const Declaration declaration{.arrays = {{"t", DType::kUint8, {kSide, kSide}}},
                                  .participants = kRanks,
                                  .consumers = {{"analysis", 1}}};
    rig_.Apply("sst", DeclareOf(step, declaration));
    for (Rank rank = 0; rank < ranks; ++rank) {
      core::Commit commit = rig_.Store("sst", {step, rank, 0, kSide * kSide / kRanks});
      commit.layout = core::Pack(Lines(by_columns, rank, kRanks));
      ASSERT_FALSE(rig_.Apply("sst", commit).error);
    }
  }

  static core::Layout Lines(bool columns, std::uint64_t first = 0, std::uint64_t stride = 1) {
    core::Layout layout;
    for (std::uint64_t line = first; line < kSide; line += stride) {
      core::Append(layout, 0, 1, columns ? Box{{0, line}, {kSide, 1}} : Box{{line, 0}, {1, kSide}});
    }
    return layout;
  }

  // With `stale`, every third bookmark is of a tiling that the step no longer has.
  void ExpectAllMatches(const core::Layout& wanted, std::size_t page_size, bool stale = false) {
    const core::StagedStep& staged = *rig_.Find("sst", 0);
    client::PlanPages pages(wanted);
    for (int asked = 0; !pages.done(); ++asked) {
      core::Page page{pages.bookmark(), page_size};
      if (stale && page.from && asked % 3 == 2) ++page.from->tiling;
      const core::Layout next = pages.NextWanted();
      ASSERT_TRUE(core::Matches(next, staged.declaration()));
      core::Plan plan = core::PlanFor(staged, next, {}, page);
      ASSERT_LE(plan.matches.size(), page_size);
      ASSERT_TRUE(pages.Add(std::move(plan)));
    }
    const core::Plan plan = pages.Take();
    std::set<std::pair<std::uint32_t, std::uint64_t>> met;
    for (const auto& [row, put, stored] : plan.matches) {
      met.emplace(row, stored.box.start[1]);
      EXPECT_EQ(plan.layouts[put],
                core::Pack(Lines(true, stored.box.start[1] % kRanks, kRanks)).digest);
    }
    EXPECT_EQ(plan.matches.size(), wanted.size() * kSide);
    EXPECT_EQ(met.size(), plan.matches.size());
    EXPECT_EQ(plan.puts.size(), kRanks);
    EXPECT_FALSE(plan.rest);
  }

  Rig rig_;
};

TEST_F(Pages, HaveEveryMatchOnceWhateverTheirSize) {
  for (const std::size_t size : {1, 7, 59, 60, 61, 1000, 3600}) {
    SCOPED_TRACE(size);
    ExpectAllMatches(Lines(false), size);
    ExpectAllMatches(Lines(false, 0, kSide), size);
  }
}

TEST_F(Pages, BeginAPatchAgainIfTheStepHasBeenTiledAnew) {
  ExpectAllMatches(Lines(false), 45, true);
}

TEST_F(Pages, ThatMakeNoSenseAreRefused) {
  const core::Layout wanted = Lines(false);
  core::Plan page = core::PlanFor(*rig_.Find("sst", 0), wanted, {}, {.size = 100});
  page.rest.value().wanted = kSide;
  EXPECT_FALSE(client::PlanPages(wanted).Add(page));
}

}  // namespace
}  // namespace sluice::test
