#include "core/records/sets.h"

#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "core/records/rank_runs.h"
#include "sim/fakes/rng.h"

namespace sluice::core {
namespace {

TEST(StepSet, AgreesWithAPlainSet) {
  constexpr Step kSteps = 40;
  sim::Rng rng(1);
  StepSet intervals;
  std::set<Step> plain;
  for (int change = 0; change < 20'000; ++change) {
    const Step step = rng.Below(kSteps);
    if (rng.Percent(5)) {
      intervals.EraseFrom(step);
      plain.erase(plain.lower_bound(step), plain.end());
    } else if (rng.Percent(20)) {
      intervals.Erase(step);
      plain.erase(step);
    } else {
      intervals.Add(step);
      plain.insert(step);
    }
    ASSERT_TRUE(intervals.Sound());
    ASSERT_EQ(intervals.Count(), plain.size());
    for (Step each = 0; each <= kSteps; ++each) {
      const auto next = plain.lower_bound(each);
      ASSERT_EQ(intervals.FirstFrom(each),
                next != plain.end() ? std::optional(*next) : std::nullopt);
      Step absent = each;
      while (plain.contains(absent)) ++absent;
      ASSERT_EQ(intervals.FirstAbsentFrom(each), absent);
    }
  }
}

TEST(StepSet, KeepsEvenlySpacedStepsAsOneIntervalInWhateverOrderTheyCome) {
  sim::Rng rng(1);
  for (int round = 0; round < 2000; ++round) {
    const Step stride = 1 + rng.Below(3);
    std::vector<Step> left(30);
    std::iota(left.begin(), left.end(), 0);
    StepSet set;
    while (!left.empty()) {
      std::swap(left[rng.Below(left.size())], left.back());
      set.Add(left.back() * stride);
      left.pop_back();
    }
    ASSERT_EQ(set.intervals.size(), 1);
  }
}

TEST(StepSet, StaysSmallByClosingItsOldestGaps) {
  StepSet set;
  for (Step root = 0; root <= 10'000; ++root) set.Add(root * root);
  set.Add(kMaxStep);
  const Step closed = set.CloseOldestGaps(4096);
  EXPECT_LE(set.notes(), 4096);
  for (Step root = 1; root <= 10'000; ++root) {
    ASSERT_TRUE(set.Has(root * root));
    ASSERT_EQ(set.Has(root * root + 1), root * root + 1 < closed);
  }
  EXPECT_TRUE(set.Has(kMaxStep));
  EXPECT_FALSE(set.Has(99'999'995));
}

TEST(RankRuns, AgreeWithAPlainVector) {
  constexpr Rank kRanks = 20;
  sim::Rng rng(1);
  RankRuns<int> runs;
  std::vector<std::optional<int>> plain(kRanks + 1);
  for (int change = 0; change < 5000; ++change) {
    const auto first = static_cast<Rank>(rng.Below(kRanks));
    const auto end = static_cast<Rank>(rng.Below(kRanks + 1));
    const int most = static_cast<int>(rng.Below(3));
    const auto next = [most](std::optional<int> value) {
      return value >= most ? std::nullopt : std::optional(value.value_or(0) + 1);
    };
    runs.Change(first, end, next);
    for (Rank rank = first; rank < end; ++rank) plain[rank] = next(plain[rank]);
    std::size_t needed = 0;
    for (Rank rank = 0; rank < kRanks; ++rank) {
      ASSERT_EQ(runs.Find(rank), plain[rank]);
      needed += plain[rank] && plain[rank] != plain[rank + 1] ? 1 : 0;
    }
    ASSERT_EQ(runs.runs.size(), needed);
  }
}

}  // namespace
}  // namespace sluice::core
