#include "client/states/past_plans.h"

#include <gtest/gtest.h>

namespace sluice::client {
namespace {

class PastPlansTest : public testing::Test {
 protected:
  static core::Layout Element(std::uint64_t index) {
    core::Layout layout;
    core::Append(layout, 0, 1, {{index}, {1}});
    return layout;
  }
  static core::Plan PlanOf(std::size_t matches) {
    return {.matches = std::vector<core::Plan::Match>(matches), .layouts = {Digest{}}};
  }
  void Keep(std::uint64_t get, std::size_t matches = 1) {
    plans_.Keep(*schema_, Element(get), PlanOf(matches), 1);
  }
  bool Has(std::uint64_t get) { return !plans_.Find(*schema_, Element(get))->layouts.empty(); }

  std::shared_ptr<const Schema> schema_ =
      Schema::Of({.arrays = {{"a", DType::kUint8, {100}}}, .consumers = {{"readers"}}}).value();
  PastPlans plans_;
};

constexpr std::size_t kMatchesThatFillIt = PastPlans::kMostBytes / sizeof(core::Plan::Match);

TEST_F(PastPlansTest, ForgetsThePlanThatWasUsedLongestAgo) {
  for (std::uint64_t get = 0; get < PastPlans::kMostPlans; ++get) Keep(get);
  EXPECT_TRUE(Has(0));
  Keep(PastPlans::kMostPlans);
  EXPECT_FALSE(Has(1));
  EXPECT_TRUE(Has(0));
  EXPECT_TRUE(Has(PastPlans::kMostPlans));
}

TEST_F(PastPlansTest, LargePlansPushEachOtherOut) {
  for (std::uint64_t get = 0; get < 5; ++get) Keep(get, kMatchesThatFillIt / 4);
  EXPECT_FALSE(Has(0));
  EXPECT_TRUE(Has(4));
}

TEST_F(PastPlansTest, APlanThatCannotFitPushesNothingOut) {
  Keep(0);
  Keep(1, kMatchesThatFillIt);
  EXPECT_TRUE(Has(0));
  EXPECT_FALSE(Has(1));
}

TEST_F(PastPlansTest, APlanThatIsReplacedCountsOnce) {
  Keep(0);
  for (int step = 0; step < 5; ++step) Keep(1, kMatchesThatFillIt / 4);
  EXPECT_TRUE(Has(0));
}

TEST_F(PastPlansTest, OnlyASmallGetBecomesTheUsualOne) {
  plans_.NoteFirstGet(Element(3), PlanOf(1));
  EXPECT_EQ(plans_.usual(), Element(3));
  plans_.NoteFirstGet(Element(3), PlanOf(1000));
  EXPECT_TRUE(plans_.usual().empty());
}

}  // namespace
}  // namespace sluice::client
