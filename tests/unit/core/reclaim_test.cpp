// Empty promises yield to a needed step, and only as far as that helps.
#include <gtest/gtest.h>

#include "scenarios/rig.h"

namespace sluice::test {
namespace {

// Rank 1 has put an eighth of each step that it could.
class RankAhead : public testing::Test {
 protected:
  RankAhead() {
    Declaration hourly = StepOf(8 * kMiB, 2);
    hourly.fill_timeout = 1h;
    for (;; ++ahead_) {
      rig_.Apply("hourly", DeclareOf(ahead_, hourly));
      if (rig_.Apply("hourly", rig_.Store("hourly", {ahead_, 1, 0, kMiB})).error) break;
    }
  }

  [[nodiscard]] Step FirstPaused() const {
    Step step = 0;
    while (step < ahead_ && rig_.Find("hourly", step)->has_room()) ++step;
    return step;
  }

  Rig rig_{{.nodes = 10}};
  Step ahead_ = 0;
};

TEST_F(RankAhead, IsPausedFromItsNewestStepAndGoesOnWithItsPuts) {
  rig_.Apply("grid", DeclareOf(0, StepOf(40 * kMiB)));
  ASSERT_TRUE(rig_.Find("grid", 0)->has_room());
  EXPECT_LT(FirstPaused(), ahead_);
  EXPECT_GE(FirstPaused(), ahead_ - 4);

  core::Ledger restored;
  ASSERT_TRUE(restored.Restore(rig_.ledger().Snapshot()));
  EXPECT_EQ(restored.state().line.value, rig_.state().line.value);

  rig_.Apply("grid", core::Abort{0});
  rig_.Apply("grid", core::CloseStream{});
  for (Step step = 0; step < ahead_; ++step) {
    ASSERT_FALSE(rig_.Apply("hourly", rig_.Store("hourly", {step, 0, kMiB, 8 * kMiB})).error);
    EXPECT_TRUE(rig_.Find("hourly", step)->complete());
  }
}

TEST_F(RankAhead, IsNotPausedInVain) {
  ASSERT_FALSE(rig_.Apply("held", DeclareOf(0, StepOf(12 * kMiB))).error);
  ASSERT_FALSE(rig_.Apply("held", rig_.Store("held", {0, 0, 0, 12 * kMiB})).error);
  ASSERT_EQ(FirstPaused(), ahead_);
  ASSERT_FALSE(rig_.Apply("grid", DeclareOf(0, StepOf(120 * kMiB))).error);
  EXPECT_FALSE(rig_.Find("grid", 0)->has_room());
  EXPECT_EQ(FirstPaused(), ahead_);
}

TEST_F(RankAhead, IsNotPausedForAStepThatNobodyNeedsYet) {
  for (const Step step : {0, 1, 2}) rig_.Apply("ice", DeclareOf(step, StepOf(8 * kMiB)));
  EXPECT_TRUE(rig_.Find("ice", 0)->has_room());
  EXPECT_FALSE(rig_.Find("ice", 2)->has_room());
  EXPECT_EQ(FirstPaused(), ahead_);
}

TEST(PausedStep, GetsItsRoomBackFromAStreamThatHasGoneIdle) {
  Rig rig({.nodes = 10});
  const std::vector<std::uint64_t> sizes{2 * kMiB, 2 * kMiB, 60 * kMiB, 50 * kMiB, 2 * kMiB};
  const auto late_part = [&](Step step) { return step == 2 ? 59 * kMiB : kMiB; };
  for (Step step = 0; step < sizes.size(); ++step) {
    rig.Apply("s", DeclareOf(step, StepOf(sizes[step], 2)));
    ASSERT_FALSE(rig.Apply("s", rig.Store("s", {step, 1, late_part(step), sizes[step]})).error);
  }
  rig.Apply("grid", DeclareOf(0, StepOf(60 * kMiB)));
  ASSERT_FALSE(rig.Apply("grid", rig.Store("grid", {0, 0, 0, 60 * kMiB})).error);
  rig.Apply("grid", core::Release{0, {"analysis", 0}});
  ASSERT_TRUE(rig.Find("s", 2)->room.paused);

  for (Step step = 0; step < sizes.size(); ++step) {
    ASSERT_FALSE(rig.Apply("s", rig.Store("s", {step, 0, 0, late_part(step)})).error) << step;
    rig.Apply("s", core::Release{step, {"analysis", 0}});
  }
}

}  // namespace
}  // namespace sluice::test
