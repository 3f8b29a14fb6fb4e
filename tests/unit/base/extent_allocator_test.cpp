#include "base/extent_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "sim/fakes/rng.h"

namespace sluice {
namespace {

constexpr std::uint32_t kGranules = 500;

// One flag a granule.
class Model {
 public:
  [[nodiscard]] bool Free(Extent extent) const {
    return extent.end() <= kGranules &&
           std::count(taken_.begin() + extent.first, taken_.begin() + extent.end(), 1) == 0;
  }
  [[nodiscard]] bool HasHole(std::uint32_t count) const {
    return std::search_n(taken_.begin(), taken_.end(), count, 0) != taken_.end();
  }
  [[nodiscard]] std::uint32_t free_granules() const { return std::ranges::count(taken_, 0); }
  void Mark(Extent extent, int taken) {
    std::fill_n(taken_.begin() + extent.first, extent.count, taken);
  }

 private:
  std::vector<int> taken_ = std::vector<int>(kGranules);
};

TEST(ExtentAllocatorTest, AgreesWithAFlagPerGranule) {
  sim::Rng rng(1);
  ExtentAllocator allocator(kGranules);
  Model model;
  std::vector<Extent> live;
  const auto keep = [&](Extent extent) {
    ASSERT_TRUE(model.Free(extent));
    model.Mark(extent, 1);
    live.push_back(extent);
  };

  for (int step = 0; step < 50'000; ++step) {
    const auto count = static_cast<std::uint32_t>(rng.Between(1, 30));
    if (!live.empty() && rng.Percent(55)) {
      std::swap(rng.Pick(live), live.back());
      allocator.Free(live.back());
      model.Mark(live.back(), 0);
      live.pop_back();
    } else if (rng.Percent(30)) {
      const Extent wanted{static_cast<std::uint32_t>(rng.Below(kGranules + 5)), count};
      ASSERT_EQ(allocator.Claim(wanted), model.Free(wanted));
      if (model.Free(wanted)) keep(wanted);
    } else if (model.HasHole(count)) {
      keep(allocator.Take(count).value());
    } else {
      ASSERT_FALSE(allocator.Take(count));
      const std::uint32_t free_before = model.free_granules();
      if (free_before < count) continue;
      std::ranges::for_each(allocator.TakeScattered(count), keep);
      ASSERT_EQ(model.free_granules(), free_before - count);
    }
    ASSERT_EQ(allocator.free_granules(), model.free_granules());
  }
  for (const Extent extent : live) allocator.Free(extent);
  EXPECT_EQ(allocator.Take(kGranules), (Extent{0, kGranules}));
}

TEST(ExtentAllocatorTest, ReusesAHoleBeforeUntouchedMemory) {
  ExtentAllocator allocator(kGranules);
  const Extent first = allocator.Take(10).value();
  ASSERT_TRUE(allocator.Take(10));
  allocator.Free(first);
  EXPECT_EQ(allocator.Take(10), first);
}

TEST(ExtentAllocatorTest, TakesOnlyWholePagesAndAllThatItCounts) {
  constexpr Paging kPaging{.granules = 16, .before = 5};
  ExtentAllocator allocator(4000, kPaging);
  std::vector<Extent> holes;
  for (std::uint32_t count = 1; count < 70; ++count) {
    holes.push_back(allocator.Take(count).value());
    ASSERT_TRUE(allocator.Take(1));
  }
  for (const Extent hole : holes) allocator.Free(hole);

  std::uint32_t left = allocator.free_in_pages();
  EXPECT_LT(left, allocator.free_granules());
  while (const std::optional<Extent> pages = allocator.TakePages(4000)) {
    EXPECT_EQ((pages->first + kPaging.before) % kPaging.granules, 0);
    EXPECT_EQ(pages->count % kPaging.granules, 0);
    left -= pages->count;
  }
  EXPECT_EQ(left, 0);
}

}  // namespace
}  // namespace sluice
