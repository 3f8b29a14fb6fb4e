// Which steps the leader lets go to flash, by what that saves the producers.
#include <gtest/gtest.h>

#include <algorithm>
#include <ranges>

#include "core/cluster/room.h"
#include "scenarios/rig.h"

namespace sluice::node {
namespace {

constexpr std::uint64_t kStepBytes = 8 * kMiB;
constexpr Duration kStepTime = 1s;
constexpr NodeId kNodes = 5;

// Memory holds five steps. The model makes one a second, when it has room.
class Lag : public testing::Test {
 protected:
  void TakeForAStep(Duration time) {
    const std::uint64_t rate = kStepBytes / kNodes * 1000 / (time / 1ms);
    rig_.clients.flash_speed = {rate, rate};
  }

  // Returns for how long the model was held.
  Duration RunModel(Duration time, bool read = false) {
    constexpr Duration kLook = 100ms;
    Duration held{};
    for (; time > Duration::zero(); time -= kLook) {
      rig_.Advance(kLook);
      computed_ += kLook;
      if (computed_ < kStepTime) continue;
      rig_.Apply("sst", test::DeclareOf(next_, test::StepOf(kStepBytes)));
      if (!rig_.Find("sst", next_)->room.reservation) {
        held += kLook;
        continue;
      }
      EXPECT_FALSE(rig_.Apply("sst", rig_.Store("sst", {next_, 0, 0, kStepBytes})).error);
      if (read) Release(next_);
      ++next_;
      computed_ = {};
    }
    return held;
  }
  void ReadTheFirstSteps() { ASSERT_EQ(RunModel(4s, true), 0s); }

  void Open(Step step) {
    rig_.clients.sessions = {SessionId{1}};
    ASSERT_FALSE(
        rig_.Apply("sst", core::Pin{step, {"analysis", 0}, Token{1}, 0, SessionId{1}}).error);
  }
  void Release(Step step) {
    ASSERT_FALSE(rig_.Apply("sst", core::Release{.step = step,
                                                 .consumer = {"analysis", 0},
                                                 .as_of = rig_.state().index})
                     .error);
  }
  void LoseAllOf(const core::StagedStep& lost) {
    for (NodeId node = 0; node < kNodes; ++node) {
      const core::WriteOff all{rig_.ReceiptOf(node), rig_.state().index, lost.ShareOf(node).bytes,
                               0};
      rig_.Apply(core::StepCommand{lost.generation, all});
    }
    ASSERT_TRUE(lost.storage.shares.empty());
  }
  [[nodiscard]] Step Oldest() const { return rig_.StreamOf("sst").steps.live.begin()->first; }
  [[nodiscard]] std::int64_t Evicted() const {
    return std::ranges::count_if(std::views::values(rig_.state().steps),
                                 &core::StagedStep::evicted);
  }

  test::Rig rig_{{.nodes = kNodes, .memory_bytes = 20 * kMiB, .flash_bytes = kGiB}};
  Step next_ = 0;
  Duration computed_{};
};

TEST_F(Lag, HoldsNobodyIfFlashIsQuickerThanTheModel) {
  TakeForAStep(550ms);
  ReadTheFirstSteps();
  EXPECT_EQ(RunModel(30s), 0s);
  EXPECT_GT(Evicted(), 20);
}

TEST_F(Lag, RunsUpNoDebtOverATenthOfItsLength) {
  constexpr Duration kReadBack = 10s;
  TakeForAStep(kReadBack);
  ReadTheFirstSteps();
  Duration lag{};
  while (lag < 400s) {
    RunModel(10s);
    lag += 10s;
    ASSERT_LE((kReadBack - kStepTime) * Evicted(), lag / 10);
  }
  EXPECT_GT(Evicted(), 1) << "readers that wait for the model must get it in the end";
}

TEST_F(Lag, RunsUpNoDebtForReadersThatKeepFreeingSteps) {
  TakeForAStep(10s);
  ReadTheFirstSteps();
  for (int step = 0; step < 40; ++step) {
    RunModel(10s);
    ASSERT_EQ(Evicted(), 0);
    Release(Oldest());
  }
}

TEST_F(Lag, CopiesOneStepAheadAndEvictsItForAPutThatWouldTimeOut) {
  TakeForAStep(100s);
  ReadTheFirstSteps();
  ASSERT_GT(RunModel(20s), 10s);
  ASSERT_EQ(Evicted(), 0);
  EXPECT_EQ(std::ranges::count_if(std::views::values(rig_.state().steps),
                                  [](const auto& staged) { return staged.flash.sent(); }),
            1);

  rig_.clients.patience = {{rig_.Find("sst", next_)->generation, 0s}};
  RunModel(200ms);
  rig_.clients.patience.clear();
  EXPECT_EQ(RunModel(10s), 0s) << "the rest of the lag goes to flash too";

  Release(Oldest());
  EXPECT_GT(RunModel(20s), 10s) << "and the next lag is weighed afresh";
}

TEST_F(Lag, IsNotWeighedOnceItHasOutlastedAPutsTimeoutThoughThatPutGotIn) {
  TakeForAStep(3s);
  ReadTheFirstSteps();
  ASSERT_GT(RunModel(10s), 0s);
  const Step held = next_;
  rig_.clients.patience = {{rig_.Find("sst", held)->generation, 57s}};
  RunModel(100ms);
  rig_.clients.patience.clear();
  EXPECT_GT(RunModel(56s), 50s);
  ASSERT_GT(next_, held);
  RunModel(2s);
  EXPECT_EQ(RunModel(10s), 0s);
}

TEST_F(Lag, HoldsAPutWithNoTimeoutForAMinuteAtMost) {
  TakeForAStep(3s);
  ReadTheFirstSteps();
  ASSERT_GT(RunModel(10s), 0s);
  rig_.clients.patience = {{rig_.Find("sst", next_)->generation, Timeout::max()}};
  RunModel(100ms);
  rig_.clients.patience.clear();
  RunModel(61s);
  EXPECT_EQ(RunModel(10s), 0s);
}

TEST_F(Lag, PassesOverAStepOfWhichNothingIsLeft) {
  TakeForAStep(100s);
  ReadTheFirstSteps();
  RunModel(2s);
  const core::StagedStep& lost = *rig_.Find("sst", next_ - 1);
  LoseAllOf(lost);
  rig_.clients.flash_speed = FlashSpeed{kGiB, kGiB};
  EXPECT_EQ(RunModel(20s), 0s);
  EXPECT_EQ(lost.flash.order, 0);
}

TEST_F(Lag, ExpectsNoRoomFromTheSpillOfSuchAStep) {
  const auto put = [&](const std::string& stream, std::uint64_t bytes) {
    rig_.Apply(stream, test::DeclareOf(0, test::StepOf(bytes)));
    ASSERT_FALSE(rig_.Apply(stream, rig_.Store(stream, {0, 0, 0, bytes})).error);
  };
  put("lost", kStepBytes);
  const core::StagedStep& lost = *rig_.Find("lost", 0);
  rig_.Apply(core::StepCommand{lost.generation, core::StartSpill{}});
  LoseAllOf(lost);
  put("sst", 4 * kStepBytes);
  rig_.Apply("sst", test::DeclareOf(1, test::StepOf(4 * kStepBytes)));
  ASSERT_FALSE(rig_.Find("sst", 1)->room.reservation);
  rig_.Advance(5s);
  EXPECT_TRUE(rig_.Find("sst", 1)->room.reservation);
}

TEST_F(Lag, IsNotWeighedBeforeAnyReaderHasCome) {
  TakeForAStep(100s);
  EXPECT_EQ(RunModel(20s), 0s);
}

TEST_F(Lag, IsNotWeighedForTheFirstStepOfAnotherStream) {
  TakeForAStep(100s);
  ReadTheFirstSteps();
  RunModel(20s);
  rig_.Apply("other", test::DeclareOf(0, test::StepOf(5 * kStepBytes)));
  ASSERT_FALSE(rig_.Find("other", 0)->room.reservation);
  rig_.Advance(1s);
  EXPECT_TRUE(rig_.Find("other", 0)->room.reservation);
}

// Writing one step and reading another take longer than the model, so the backlog would never end.
TEST_F(Lag, LeavesTheDeviceToReadersThatCatchUp) {
  TakeForAStep(550ms);
  ReadTheFirstSteps();
  RunModel(30s);
  while (!rig_.Find("sst", Oldest())->evicted()) Release(Oldest());
  Open(Oldest());
  const std::int64_t before = Evicted();
  EXPECT_GT(RunModel(20s), 0s);
  EXPECT_LE(Evicted() - before, 10);
}

// They have each step open only for a moment, but it is read ahead while they compute.
TEST_F(Lag, LeavesTheDeviceToReadersThatComputeUnlessItHasTimeForBoth) {
  TakeForAStep(550ms);
  ReadTheFirstSteps();
  RunModel(60s);
  const auto held_with_a_step_every = [&](Duration period, int steps) {
    Duration held{};
    for (; steps > 0; --steps) {
      Release(Oldest());
      held += RunModel(period);
    }
    return held;
  };
  EXPECT_EQ(held_with_a_step_every(3s, 10), 0s);
  EXPECT_GT(held_with_a_step_every(1s, 40), 5s);
}

TEST(ACatchUp, LeavesAStepsRoomFreeForReadingAhead) {
  // Among this many nodes, the reserve for repair is far less than a step.
  constexpr std::uint64_t kBytes = 64 * kMiB;
  test::Rig rig({.nodes = 32, .memory_bytes = 12 * kMiB, .flash_bytes = kGiB});
  rig.clients.flash_speed = {100 * kGiB, 100 * kGiB};
  Step next = 0;
  const auto put = [&] {
    rig.Apply("sst", test::DeclareOf(next, test::StepOf(kBytes)));
    rig.Advance(2s);
    ASSERT_FALSE(rig.Apply("sst", rig.Store("sst", {next++, 0, 0, kBytes})).error);
  };
  while (next < 12) put();
  for (Step step = 0; step == 0 || !rig.Find("sst", step)->evicted(); ++step) {
    rig.Apply("sst",
              core::Release{.step = step, .consumer = {"analysis", 0}, .as_of = rig.state().index});
  }
  while (next < 24) {
    put();
    ASSERT_GE(core::FreeRoom(rig.state()).all, kBytes);
  }
}

TEST_F(Lag, EvictsTheRestOfAStepBeforeAnyOfAnother) {
  const auto steps = std::views::values(rig_.state().steps);
  const auto partly_evicted = [](const core::StagedStep& staged) {
    return staged.evicted() &&
           std::ranges::any_of(std::views::values(staged.storage.shares), &core::Share::resident);
  };
  rig_.slow_to_spill = {1};
  while (Evicted() == 0) RunModel(100ms);
  ASSERT_TRUE(std::ranges::any_of(steps, partly_evicted));
  rig_.slow_to_spill.clear();
  const std::int64_t before = Evicted();
  while (Evicted() == before) RunModel(100ms);
  EXPECT_FALSE(std::ranges::any_of(steps, partly_evicted));
}

TEST_F(Lag, KeepsTheStepThatIsReadNextWhileOneNodeIsBehindWithItsCopies) {
  TakeForAStep(100ms);
  rig_.slow_to_spill = {1, 2};
  RunModel(9s);
  EXPECT_EQ(rig_.Find("sst", 0)->flash.order, 0);
  RunModel(20s);
  EXPECT_NE(rig_.Find("sst", 0)->flash.order, 0) << "that node's flash may have failed";
}

}  // namespace
}  // namespace sluice::node
