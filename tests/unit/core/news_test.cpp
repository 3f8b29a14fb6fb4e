// Which consumers the ledger owes word of a rewind, and until when.
#include <gtest/gtest.h>

#include "core/steps/verdicts.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

class News : public testing::Test {
 protected:
  News() { Write({0, 1, 2}); }

  void Write(std::initializer_list<Step> steps, std::uint32_t consumers = 2) {
    Declaration declaration = StepOf(100, 1, consumers);
    declaration.consumers.push_back({"maps", 1});
    for (const Step step : steps) {
      ASSERT_FALSE(rig_.Apply("sst", DeclareOf(step, declaration)).error);
      ASSERT_FALSE(rig_.Apply("sst", rig_.Store("sst", {step, 0, 0, 100})).error);
    }
  }
  void Pin(Step step, const core::Consumer& consumer) {
    ASSERT_FALSE(rig_.Apply("sst", core::Pin{step, consumer, Token{1}}).error);
  }
  // As a gateway and a client do it.
  void Open(Step step, const core::Consumer& consumer) {
    Pin(step, consumer);
    if (!core::IsNotable(rig_.StreamOf("sst"), *rig_.Find("sst", step), consumer)) return;
    ASSERT_FALSE(rig_.Apply("sst", core::Delivered{step, consumer}).error);
  }
  void Rewind(Step first) { rig_.Apply("sst", core::Rewind{first, Token{rig_.state().index}}); }
  void Confirm(const core::Consumer& consumer, core::Epoch epoch) {
    rig_.Apply(core::StreamCommand{"sst", epoch, core::Confirm{consumer}});
  }
  core::Epoch ResumesIn(const core::Consumer& consumer) {
    return rig_.Apply("sst", core::Resume{consumer}).epoch;
  }
  bool ReleasesBlindly(Step step, const core::Consumer& consumer) {
    return !rig_.Apply("sst", core::Release{.step = step, .consumer = consumer, .blind = true})
                .error;
  }

  const core::Consumer first_{"analysis", 0};
  const core::Consumer second_{"analysis", 1};
  const core::Consumer maps_{"maps", 0};
  Rig rig_;
};

TEST_F(News, IsOwedToEveryRankOfAGroupThatReachedADiscardedStep) {
  Open(1, first_);
  Open(0, maps_);
  Rewind(1);
  EXPECT_EQ(ResumesIn(first_), 0);
  EXPECT_EQ(ResumesIn(second_), 0);
  EXPECT_EQ(ResumesIn(maps_), 1);
}

TEST_F(News, IsConfirmedByEachRankForItselfAndALateRepeatConfirmsNoMore) {
  Open(1, first_);
  Rewind(1);
  Write({1, 2});
  Confirm(first_, 1);
  Open(2, first_);
  Rewind(2);
  Confirm(first_, 1);
  EXPECT_EQ(ResumesIn(first_), 1);
  EXPECT_EQ(ResumesIn(second_), 0);
  Confirm(first_, 2);
  Confirm(first_, 1);
  EXPECT_EQ(ResumesIn(first_), 2);
}

TEST_F(News, KeepsABlindReleaseFromTheNewAttemptUntilOneOfItsStepsIsOpened) {
  Open(1, first_);
  Rewind(1);
  Write({1, 2});
  Confirm(first_, 1);
  Open(0, first_);
  EXPECT_TRUE(ReleasesBlindly(0, first_));
  EXPECT_FALSE(ReleasesBlindly(1, first_));
  EXPECT_TRUE(ReleasesBlindly(1, maps_));
  Open(1, first_);
  EXPECT_TRUE(ReleasesBlindly(2, first_));
}

TEST_F(News, KeepsABlindReleaseFromTheNewAttemptThoughAnOpenThatFailedHasPinnedAStep) {
  Open(1, first_);
  Rewind(1);
  Write({1});
  Confirm(first_, 1);
  Pin(1, first_);
  EXPECT_FALSE(ReleasesBlindly(1, first_));
  EXPECT_EQ(ResumesIn({"analysis", 2}), 0);
}

TEST_F(News, RefusesALateCopyOfABlindReleaseAsItDidTheFirst) {
  Open(1, first_);
  Rewind(1);
  Write({1});
  Confirm(first_, 1);
  const core::Outcome look = rig_.Apply("sst", core::Resume{first_});
  const core::Release release{1, first_, false, look.index, true, look.read_in};
  ASSERT_TRUE(rig_.Apply("sst", release).error);
  Open(1, first_);
  EXPECT_EQ(rig_.Apply("sst", release).error.value_or(Error{}).code, Code::kRewound);
}

TEST_F(News, IsNotConfirmedByALateCommandThatWasSentBeforeItWasShown) {
  Open(1, first_);
  Rewind(1);
  const core::Confirm early{.consumer = first_, .postponed_by = rig_.state().index};
  rig_.Apply("sst", core::Postpone{first_});
  rig_.Apply("sst", early);
  EXPECT_EQ(ResumesIn(first_), 0);
  rig_.Apply("sst", core::Confirm{.consumer = first_, .postponed_by = rig_.state().index});
  EXPECT_EQ(ResumesIn(first_), 1);
  EXPECT_TRUE(rig_.StreamOf("sst").news.postponed.empty());
}

TEST_F(News, TakesNoRoomOnceEveryRankHasCaughtUp) {
  Open(1, first_);
  Rewind(1);
  Write({1});
  for (const core::Consumer& consumer : {first_, second_}) {
    Confirm(consumer, 1);
    Open(1, consumer);
  }
  EXPECT_TRUE(rig_.StreamOf("sst").news.groups.at("analysis").behind.empty());
}

TEST_F(News, TakesRoomOnlyForRanksThatDiffer) {
  Write({3}, kMaxRanks - 1);
  Open(3, first_);
  Rewind(1);
  Confirm({"analysis", 500'000}, 1);
  EXPECT_LT(rig_.StreamOf("sst").metadata_bytes, 8 * kKiB);
  EXPECT_EQ(ResumesIn({"analysis", 500'000}), 1);
  EXPECT_EQ(ResumesIn({"analysis", 500'001}), 0);
}

TEST_F(News, IsOwedToRanksThatTheGroupGainsBeforeItReadsOn) {
  const core::Consumer early{"analysis", 2};
  const core::Consumer late{"analysis", 3};
  Open(1, first_);
  Rewind(1);
  EXPECT_EQ(ResumesIn(early), 0);
  Confirm(early, 1);
  EXPECT_EQ(ResumesIn(early), 1);
  Write({1}, 4);
  Open(1, first_);
  EXPECT_EQ(ResumesIn(early), 1);
  EXPECT_EQ(ResumesIn(late), 0);
  Confirm(late, 1);
  EXPECT_EQ(ResumesIn(late), 1);
}

TEST_F(News, IsNotOwedToRanksThatTheGroupGainsAfterItHasReadOn) {
  Open(1, first_);
  Rewind(1);
  Write({1});
  Open(1, first_);
  Write({2}, 3);
  EXPECT_EQ(ResumesIn({"analysis", 2}), 1);
}

TEST_F(News, OutlastsAnyNumberOfOtherGroupsAndARewindThatCouldNotBeToldIsRefused) {
  Open(0, maps_);
  Open(1, first_);
  Rewind(1);
  for (Step step = 1; step <= 2 * core::kMaxGroupsNoted; ++step) {
    Declaration declaration = StepOf(100);
    declaration.consumers = {{std::to_string(step), 1}};
    ASSERT_FALSE(rig_.Apply("sst", DeclareOf(step, declaration)).error);
  }
  EXPECT_EQ(rig_.StreamOf("sst").news.groups.size(), core::kMaxGroupsNoted + 1);
  EXPECT_EQ(ResumesIn(first_), 0);
  EXPECT_EQ(rig_.Apply("sst", core::Rewind{0, Token{1}}).error.value_or(Error{}).code,
            Code::kTooLarge);
  EXPECT_FALSE(rig_.Apply("sst", core::Rewind{1, Token{2}}).error);
}

TEST_F(News, NamesOnlyWhatWasDiscardedSinceHoweverManyRewindsAgoThatWas) {
  Rewind(0);
  Write({0, 1, 2});
  Open(2, first_);
  Open(0, maps_);
  for (Step first = 2; first < 1000; ++first) Rewind(first);
  const auto told = [&](const core::Consumer& consumer, core::Epoch epoch) {
    return core::CheckHeard("sst", rig_.StreamOf("sst"), epoch, consumer).error().step;
  };
  EXPECT_EQ(told(first_, ResumesIn(first_)), 2);
  Confirm(first_, 2);
  EXPECT_EQ(told(first_, 2), 2);
  EXPECT_EQ(told(maps_, 1), 1);
}

}  // namespace
}  // namespace sluice::test
