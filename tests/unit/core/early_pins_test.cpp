#include <gtest/gtest.h>

#include "scenarios/rig.h"

namespace sluice::core {
namespace {

class EarlyPinTest : public testing::Test {
 protected:
  EarlyPinTest() {
    rig_.Apply(
        "sst",
        SetWriter{.token = Token{1}, .session = SessionId{1}, .opened_at = rig_.state().index});
    Declare(0);
    pin_.as_of = rig_.state().index;
  }
  void Declare(Step step) { rig_.Apply("sst", test::DeclareOf(step, test::StepOf(64))); }
  bool Pinned(Step step) { return !rig_.Find("sst", step)->opens.pins.empty(); }

  test::Rig rig_{{.nodes = 3}};
  Pin pin_{.step = 2, .consumer = {"analysis", 0}, .token = Token{7}, .early = true};
};

TEST_F(EarlyPinTest, TakesEffectWithItsOwnStep) {
  rig_.Apply("sst", pin_);
  Declare(1);
  Declare(2);
  EXPECT_FALSE(Pinned(1));
  EXPECT_TRUE(Pinned(2));
}

TEST_F(EarlyPinTest, DoesNothingOnceWithdrawn) {
  rig_.Apply("sst", pin_);
  rig_.Apply("sst", WithdrawPins{pin_.consumer, pin_.token});
  Declare(2);
  EXPECT_FALSE(Pinned(2));
}

TEST_F(EarlyPinTest, DoesNotOutliveARewind) {
  rig_.Apply("sst", pin_);
  ASSERT_FALSE(rig_.Apply("sst", Rewind{1}).error);
  Declare(2);
  EXPECT_FALSE(Pinned(2));
}

TEST_F(EarlyPinTest, LapsesIfItsReaderHasDied) {
  rig_.Apply("sst", pin_);
  Declare(2);
  ASSERT_TRUE(Pinned(2));
  rig_.Advance(60s);
  EXPECT_FALSE(Pinned(2));
}

TEST_F(EarlyPinTest, IsNotRevivedByALateCopy) {
  rig_.Apply("sst", pin_);
  rig_.Apply("sst", Unpin{pin_});
  rig_.Apply("sst", pin_);
  Declare(2);
  rig_.Apply("sst", pin_);
  EXPECT_FALSE(Pinned(2));
}

}  // namespace
}  // namespace sluice::core
