#include "core/sets.h"

#include <gtest/gtest.h>

#include <set>

#include "sim/fakes/rng.h"

namespace sluice::core {
namespace {

TEST(StepSet, AgreesWithAPlainSet) {
  constexpr Step kSteps = 40;
  sim::Rng rng(1);
  StepSet intervals;
  std::set<Step> plain;
  for (int change = 0; change < 5000; ++change) {
    const Step step = rng.Below(kSteps);
    if (rng.Percent(3)) {
      intervals.EraseFrom(step);
      plain.erase(plain.lower_bound(step), plain.end());
    } else {
      intervals.Add(step);
      plain.insert(step);
    }
    for (Step each = 0; each <= kSteps; ++each)
      ASSERT_EQ(intervals.Has(each), plain.contains(each));
  }
}

TEST(StepSet, StaysSmallByClosingItsOldestGaps) {
  StepSet set;
  for (Step step = 0; step <= 100'000; step += 10) set.Add(step);
  set.Add(kMaxStep);
  EXPECT_LE(set.intervals.size(), 4096);
  for (Step step = 0; step <= 100'000; step += 10) ASSERT_TRUE(set.Has(step));
  EXPECT_TRUE(set.Has(kMaxStep));
  EXPECT_FALSE(set.Has(99'995));
}

}  // namespace
}  // namespace sluice::core
