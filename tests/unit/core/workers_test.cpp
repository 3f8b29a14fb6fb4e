// Groups whose steps each go to one worker. See docs/workers.md.
#include "core/steps/workers.h"

#include <gmock/gmock.h>

#include "core/admission/waits.h"
#include "core/streams/holders.h"
#include "unit/core/followed.h"

namespace sluice::test {
namespace {

class Workers : public testing::Test {
 protected:
  Workers() { ocean_.Must(core::Subscribe{.group = "pool", .terms = {}, .as_worker = true}); }

  [[nodiscard]] core::Pin PinOf(std::uint64_t open, Step step) const {
    return {step, pool_, Token{open}, 0, SessionId{open}, ocean_.now(), /*takes=*/true};
  }
  // Gives the release that goes with it.
  core::Release Take(std::uint64_t open, Step step) {
    ocean_.Must(PinOf(open, step));
    return {.step = step, .consumer = pool_, .opened_at = ocean_.now()};
  }
  void Lapse(std::uint64_t open, Step step) {
    rig_.Apply(
        core::StepCommand{rig_.Find("ocean", step)->generation, core::EndPins{SessionId{open}}});
  }
  [[nodiscard]] Result<Step> Offered(std::uint64_t open, const std::set<Step>& opened = {},
                                     bool stands_by = true, std::uint32_t races_lost = 0) const {
    return core::NextToTake(
               rig_.state(), "ocean", ocean_.stream(),
               {pool_, Token{open + 1000}, SessionId{open}, opened, {}, stands_by, races_lost})
        .map([](const core::StagedStep* staged) { return staged->step; });
  }
  [[nodiscard]] std::uint32_t Deliveries(Step step) const {
    return core::DeliveriesOf(rig_.state(), *rig_.Find("ocean", step), "pool");
  }

  core::Consumer pool_{"pool"};
  Rig rig_;
  Followed ocean_{rig_};
};

TEST_F(Workers, OneWhoseLeaseLapsedKeepsItsStepUntilAnotherTakesIt) {
  ASSERT_TRUE(ocean_.Puts(0, 2));
  const core::Release first = Take(1, 0);
  EXPECT_EQ(Offered(2).value(), 1);
  EXPECT_EQ(ocean_.Refusal(PinOf(2, 0)), Code::kConflict);
  const auto get = [&] {
    Lapse(1, 0);
    core::Pin pin = PinOf(1, 0);
    pin.takes = false;
    return ocean_.Refusal(pin);
  };
  EXPECT_EQ(get(), std::nullopt);
  EXPECT_EQ(Deliveries(0), 1);
  Lapse(1, 0);
  EXPECT_EQ(Offered(2).value(), 0);
  const core::Release second = Take(2, 0);
  Lapse(2, 0);
  EXPECT_EQ(Deliveries(0), 2);
  EXPECT_EQ(get(), Code::kConflict);
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(ocean_.Refusal(first), Code::kConflict);
    ocean_.Must(second);
  }
}

TEST_F(Workers, AnOpenThatGaveItsProgramNothingIsNoDelivery) {
  ocean_.Must(DeclareOf(0, ocean_.declaration));
  Take(1, 0);
  Lapse(1, 0);
  const core::Pin timed_out = PinOf(2, 0);
  ocean_.Must(timed_out);
  ASSERT_TRUE(ocean_.Puts(0, 1));
  EXPECT_EQ(Deliveries(0), 1);
  ocean_.Must(core::Unpin{timed_out, /*unseen=*/true});
  Take(3, 0);
  ocean_.Must(core::WithdrawPins{pool_, Token{3}});
  EXPECT_EQ(Deliveries(0), 0);
}

TEST_F(Workers, LateCommandsNeitherTakeNorFreeAStep) {
  ASSERT_TRUE(ocean_.Puts(0, 1));
  const core::Pin lost_race = PinOf(1, 0);
  const core::Unpin moved_on{PinOf(2, 0), /*unseen=*/true};
  ocean_.Must(moved_on.pin);
  ocean_.Must(moved_on);
  ocean_.Must(lost_race);
  EXPECT_EQ(Offered(3).value(), 0);
  Take(2, 0);
  ocean_.Must(moved_on);
  EXPECT_FALSE(Offered(3));
  EXPECT_EQ(Deliveries(0), 1);
}

TEST_F(Workers, TheStreamEndsOnceNoOtherCouldDropAStep) {
  ASSERT_TRUE(ocean_.Puts(0, 2));
  ocean_.Must(core::CloseStream{});
  const std::array releases{Take(1, 0), Take(2, 1)};
  EXPECT_EQ(Offered(3).error().code, Code::kNotYet);
  EXPECT_EQ(Offered(3, {}, /*stands_by=*/false).error().code, Code::kEndOfStream);
  EXPECT_EQ(Offered(1, {0}).error().code, Code::kEndOfStream);
  for (const core::Release& release : releases) ocean_.Must(release);
  EXPECT_EQ(Offered(3).error().code, Code::kEndOfStream);
}

TEST_F(Workers, AReleaseByNumberSparesAStepThatAWorkerHas) {
  ASSERT_TRUE(ocean_.Puts(0, 1));
  const core::Release by_operator{.step = 0, .consumer = pool_, .blind = true};
  Take(1, 0);
  EXPECT_EQ(ocean_.Refusal(by_operator), Code::kConflict);
  Lapse(1, 0);
  ocean_.Must(by_operator);
  EXPECT_THAT(ocean_.Live(), testing::IsEmpty());
}

TEST_F(Workers, AnEarlierOneIsRefusedAfterAnyNumberOfOtherRedeliveries) {
  std::vector<core::Release> displaced;
  for (Step step = 0; step < 300; ++step) {
    ASSERT_TRUE(ocean_.Puts(step, step + 1));
    displaced.push_back(Take(1, step));
    Lapse(1, step);
    ocean_.Must(Take(2, step));
  }
  EXPECT_LT(core::FindWorkers(ocean_.stream(), "pool")->redelivered.size(), 300);
  for (const core::Release& release : displaced)
    EXPECT_EQ(ocean_.Refusal(release), Code::kConflict);
}

TEST_F(Workers, KeepTheirGroupsTermsAndHaveOneRank) {
  ocean_.Subscribe("pool", {.every = 2});
  ocean_.Must(core::Subscribe{.group = "pool", .terms = {}, .as_worker = true});
  ASSERT_TRUE(ocean_.Puts(1, 3));
  EXPECT_EQ(Offered(1).value(), 2);
  EXPECT_EQ(ocean_.Refusal(core::Subscribe{"pool", {.ranks = 2}}), Code::kConflict);
  ocean_.Subscribe("ranks", {.ranks = 2});
  EXPECT_EQ(ocean_.Refusal(core::Subscribe{.group = "ranks", .terms = {}, .as_worker = true}),
            Code::kConflict);
}

TEST_F(Workers, ManyThatAskTogetherAreServedInFewRounds) {
  ASSERT_TRUE(ocean_.Puts(0, 200));
  std::vector<std::uint64_t> waiting;
  while (waiting.size() < 64) waiting.push_back(HashOf(waiting.size()));
  std::uint32_t rounds = 0;
  for (; !waiting.empty(); ++rounds) {
    std::map<std::uint64_t, core::Pin> pins;
    for (const auto open : waiting)
      pins[open] = PinOf(open, Offered(open, {}, true, rounds).value());
    std::erase_if(waiting, [&](std::uint64_t open) { return !ocean_.Refusal(pins[open]); });
  }
  RecordProperty("rounds", static_cast<int>(rounds));
  EXPECT_LE(rounds, 12);
}

TEST_F(Workers, ThatFillTheWindowOnlyMakeTheModelWait) {
  ocean_.declaration.arrays = StepOf(4 * kMiB).arrays;
  ocean_.declaration.open_steps = 2;
  ASSERT_TRUE(ocean_.Puts(0, 2));
  ASSERT_FALSE((Followed{rig_, "stopped", StepOf(kMiB)}.Puts(0, 1'000)));
  Step step = 0;
  for (; step < 2 || ocean_.Puts(step, step + 1); ++step) Take(step + 1, step);
  EXPECT_FALSE(core::Waits(rig_.state()).WhatToDeclare(*rig_.Find("ocean", step)));
}

}  // namespace
}  // namespace sluice::test
