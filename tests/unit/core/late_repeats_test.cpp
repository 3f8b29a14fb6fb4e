// A paused gateway may send a command again long after its caller has had an answer.
#include <gtest/gtest.h>

#include "protocol/declaration.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

TEST(LateRepeats, ARefusedRetirementStaysRefused) {
  Rig rig;
  const core::Retire retire{{"analysis"}, rig.state().index};
  ASSERT_TRUE(rig.Apply("sst", retire).error);
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  rig.Apply("sst", rig.Store("sst", {0, 0, 0, 100}));

  EXPECT_EQ(rig.Apply("sst", retire).error.value().code, Code::kUnavailable);
  EXPECT_NE(rig.Find("sst", 0), nullptr);
  EXPECT_FALSE(rig.Apply("sst", core::Retire{{"analysis"}, rig.state().index}).error);
  EXPECT_EQ(rig.Find("sst", 0), nullptr);
}

TEST(LateRepeats, ARefusedRemovalSparesALaterDeath) {
  Rig rig;
  const core::Remove remove{2, rig.state().map_version};
  ASSERT_TRUE(rig.Apply(remove).error);
  rig.Apply(core::DeclareDead{rig.ReceiptOf(2)});

  rig.Apply(remove);
  EXPECT_EQ(rig.state().nodes[2].state(), NodeState::kDead);
  rig.Apply(core::Remove{2, rig.state().map_version});
  EXPECT_TRUE(rig.state().nodes[2].removed);
}

TEST(LateRepeats, ARefusedDrainSparesALargerCluster) {
  Rig rig({.nodes = 4});
  rig.Apply(core::DeclareDead{rig.ReceiptOf(0)});
  const core::Drain drain{2, rig.state().map_version};
  ASSERT_TRUE(rig.Apply(drain).error);
  rig.Apply(rig.Restart(0));

  rig.Apply(drain);
  EXPECT_FALSE(rig.state().nodes[2].draining);
  rig.Apply(core::Drain{2, rig.state().map_version});
  EXPECT_TRUE(rig.state().nodes[2].draining);
}

TEST(LateRepeats, FencesTakeBoundedRoomAndStillHold) {
  Rig rig;
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  core::Commit fenced = rig.Store("sst", {0, 0, 0, 100});
  fenced.as_of = rig.state().index;
  const auto fence = [&](PutId put) {
    rig.Apply(core::StepCommand{fenced.generation, core::Fence{put}});
  };
  fence(fenced.placement.value().put);
  const std::uint64_t metadata_bytes = rig.state().metadata_bytes;
  for (std::uint64_t attempt = 1; attempt <= 1000; ++attempt) fence(PutId{attempt});
  EXPECT_LT(rig.state().metadata_bytes, metadata_bytes + 4 * kKiB);

  EXPECT_EQ(rig.Apply("sst", fenced).error.value().code, Code::kUnavailable);
  core::Commit fresh = rig.Store("sst", {0, 0, 0, 100});
  fresh.as_of = rig.state().index;
  EXPECT_FALSE(rig.Apply("sst", fresh).error);
}

TEST(LateRepeats, ASealWhoseAnswerWasLostSucceedsAfterItsStepIsForgotten) {
  Rig rig;
  rig.Apply("sst", DeclareOf(0, StepOf(100, 2)));
  rig.Apply("sst", rig.Store("sst", {0, 0, 0, 50}));
  const core::Commit unanswered = rig.Store("sst", {0, 1, 50, 100});
  core::Commit other = unanswered;
  ++other.contents.low;
  core::Commit redeclared = unanswered;
  redeclared.declared = core::DigestOfDeclaration(StepOf(200, 2)).low;
  rig.Apply("sst", unanswered);
  rig.Apply("sst", core::Release{0, {"analysis", 0}});
  for (Step step = 1; step <= 4; ++step) {
    rig.Apply("sst", DeclareOf(step, StepOf(100)));
    rig.Apply("sst", rig.Store("sst", {step, 0, 0, 100}));
    rig.Apply("sst", core::Release{step, {"analysis", 0}});
  }
  ASSERT_FALSE(rig.StreamOf("sst").steps.remembered.contains(0));

  EXPECT_FALSE(rig.Apply("sst", unanswered).error);
  EXPECT_EQ(rig.Apply("sst", other).error.value().code, Code::kAlreadyFreed);
  EXPECT_EQ(rig.Apply("sst", redeclared).error.value().code, Code::kAlreadyFreed);
}

TEST(LateRepeats, APinThatComesAfterItsWithdrawalIsRefused) {
  Rig rig;
  const core::Consumer consumer{"analysis", 0};
  rig.Apply("sst", core::WithdrawPins{consumer, Token{1}});
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  rig.Apply("sst", rig.Store("sst", {0, 0, 0, 100}));
  const core::Pin late{0, consumer, Token{1}, 0, SessionId{1}, rig.state().index};
  EXPECT_EQ(rig.Apply("sst", late).error.value_or(Error{}).code, Code::kCancelled);

  // However many withdrawals come between.
  const core::Pin later{0, consumer, Token{2}, 0, SessionId{1}, rig.state().index};
  for (std::uint64_t token = 2; token < 1000; ++token) {
    rig.Apply("sst", core::WithdrawPins{consumer, Token{token}});
  }
  rig.Apply("sst", later);
  EXPECT_EQ(rig.Find("sst", 0)->state(), BufferState::kReady);
  EXPECT_LT(rig.StreamOf("sst").metadata_bytes, 16 * kKiB);
  rig.Apply("sst", core::Pin{0, consumer, Token{1000}, 0, SessionId{1}, rig.state().index});
  EXPECT_EQ(rig.Find("sst", 0)->state(), BufferState::kReading);
}

TEST(LateRepeats, AnEndedPinStaysEnded) {
  Rig rig;
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  rig.Apply("sst", rig.Store("sst", {0, 0, 0, 100}));
  core::Pin pin{0, {"analysis", 0}, Token{1}, 0, SessionId{1}, rig.state().index};
  rig.Apply("sst", pin);
  rig.Apply("sst", core::Unpin{pin});

  rig.Apply("sst", pin);
  EXPECT_EQ(rig.Find("sst", 0)->state(), BufferState::kReady);
  pin.as_of = rig.state().index;
  rig.Apply("sst", pin);
  EXPECT_EQ(rig.Find("sst", 0)->state(), BufferState::kReading);
}

}  // namespace
}  // namespace sluice::test
