// Histories of groups that grow and shrink. No part of a step may be freed unread.
#include "core/steps/group_ranks.h"

#include <gmock/gmock.h>

#include <random>

#include "unit/core/followed.h"

namespace sluice::test {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class GroupRanks : public testing::Test {
 protected:
  void Put(Step first, Step end, std::uint32_t ranks) {
    ocean_.declaration.consumers = {{"g", ranks}};
    ASSERT_TRUE(ocean_.Puts(first, end));
  }
  void Begin(Rank rank, std::uint32_t ranks) {
    ocean_.Must(core::Resume{.consumer = {"g", rank}, .ranks = ranks});
  }
  std::optional<Code> Release(Step step, Rank rank, std::uint32_t ranks) {
    return ocean_.Refusal(core::Release{.step = step, .consumer = {"g", rank}, .ranks = ranks});
  }
  std::vector<Step> ReadAll(Rank rank, std::uint32_t ranks) {
    Begin(rank, ranks);
    return ocean_.ReadAll({"g", rank}, ranks);
  }

  Rig rig_;
  Followed ocean_{rig_};
};

TEST_F(GroupRanks, ALargerJobGetsAllThatTheGroupHadNotFinished) {
  Put(0, 3, 2);
  for (const Rank rank : {0, 1}) ASSERT_FALSE(Release(0, rank, 0));
  ASSERT_FALSE(Release(1, 1, 0));
  Put(3, 4, 3);
  for (const Rank rank : {1, 0, 2}) EXPECT_THAT(ReadAll(rank, 3), ElementsAre(1, 2, 3));
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(GroupRanks, SoDoesASmallerJob) {
  Put(0, 1, 2);
  ASSERT_FALSE(Release(0, 0, 0));
  Put(1, 2, 1);
  EXPECT_THAT(ReadAll(0, 1), ElementsAre(0, 1));
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(GroupRanks, AnOldJobWorksOnItsBacklogUntilItsSuccessorBegins) {
  Put(0, 2, 2);
  Put(2, 3, 4);
  for (const Rank rank : {0, 1}) {
    Begin(rank, 2);
    EXPECT_FALSE(Release(0, rank, 2));
  }
  EXPECT_EQ(Release(2, 1, 2), Code::kConflict);
  EXPECT_FALSE(Release(1, 0, 2));
  Begin(3, 4);
  Begin(1, 2);
  EXPECT_EQ(Release(1, 1, 2), Code::kConflict);
  for (const Rank rank : {0, 2, 3, 1}) EXPECT_THAT(ReadAll(rank, 4), ElementsAre(1, 2));
}

TEST_F(GroupRanks, AReaderMustSayItsSizeOnceThereHaveBeenTwo) {
  Put(0, 1, 1);
  EXPECT_FALSE(Release(0, 0, 0));
  Put(1, 2, 2);
  EXPECT_EQ(Release(1, 0, 0), Code::kConflict);
  EXPECT_FALSE(Release(1, 0, 2));
}

TEST_F(GroupRanks, AJobOfASizeThatNobodyDeclaredTakesNothing) {
  Put(0, 1, 2);
  ASSERT_FALSE(Release(0, 1, 2));
  Begin(0, 1);
  EXPECT_EQ(Release(0, 0, 1), Code::kConflict);
  EXPECT_THAT(ReadAll(1, 2), IsEmpty());
}

TEST_F(GroupRanks, StepsGoToAsManyRanksAsHaveSubscribedUntilThoseLeave) {
  ocean_.Subscribe("g", {.ranks = 2});
  Put(0, 2, 1);
  EXPECT_THAT(ReadAll(1, 2), ElementsAre(0, 1));
  ocean_.Must(core::Unsubscribe{"g"});
  EXPECT_THAT(ReadAll(0, 1), ElementsAre(0, 1));
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(GroupRanks, TheSizeThatWasDeclaredLastOutlivesItsStep) {
  Put(0, 1, 1);
  Put(1, 2, 2);
  Begin(0, 2);
  for (const Rank rank : {0, 1}) ASSERT_FALSE(Release(1, rank, 2));
  ASSERT_FALSE(Release(0, 0, 2));
  Begin(0, 1);
  EXPECT_EQ(Release(0, 0, 1), Code::kConflict);
  EXPECT_EQ(ocean_.Refusal(core::Subscribe{"g", {.ranks = 1}, ocean_.now()}), Code::kConflict);
  EXPECT_THAT(ReadAll(1, 2), ElementsAre(0));
  EXPECT_THAT(ocean_.Live(), IsEmpty());
}

TEST_F(GroupRanks, InAnyOrderAStepIsFreedOnlyByAllRanksOfOneSize) {
  std::mt19937 random(1);  // NOLINT(cert-*,bugprone-*): the history must replay.
  const auto below = [&](std::size_t end) { return static_cast<std::uint32_t>(random() % end); };
  std::map<Step, std::map<std::uint32_t, std::set<Rank>>> released;  // By step and size.
  std::uint32_t declared = 2;
  Step end = 0;
  for (int turn = 0; turn < 20'000; ++turn) {
    const std::vector<Step> live = ocean_.Live();
    const std::uint32_t ranks = 1 + below(3);
    const Rank rank = below(ranks);
    if (live.empty() || (live.size() < 4 && below(4) == 0)) {
      if (below(3) == 0) declared = ranks;
      Put(end, end + 1, declared);
      ++end;
    } else if (below(8) == 0) {
      Begin(rank, ranks);
    } else if (const Step step = live[below(live.size())]; !Release(step, rank, ranks)) {
      released[step][ranks].insert(rank);
      ASSERT_TRUE(ocean_.stream().steps.live.contains(step) ||
                  released[step][ranks].size() == ranks)
          << "step " << step;
    }
  }
  EXPECT_GT(end, 500);
}

TEST_F(GroupRanks, InAnyOrderARankIsRetiredOnlyUntilTheSizeChanges) {
  std::mt19937 random(1);  // NOLINT(cert-*,bugprone-*): the history must replay.
  const auto below = [&](std::size_t end) { return static_cast<std::uint32_t>(random() % end); };
  std::set<Rank> retired;
  std::uint32_t ranks = 2;
  for (Step step = 0; step < 1000; ++step) {
    const std::uint32_t before = std::exchange(ranks, below(3) == 0 ? 1 + below(3) : ranks);
    if (ranks != before) retired.clear();
    Put(step, step + 1, ranks);
    for (Rank rank = 0; rank < ranks; ++rank) {
      if (retired.contains(rank)) continue;
      ASSERT_THAT(ocean_.Live(), ElementsAre(step)) << "rank " << rank;
      if (below(4) == 0) {
        ocean_.Must(core::Retire{{"g", rank}});
        retired.insert(rank);
      } else {
        ASSERT_THAT(ReadAll(rank, ranks), ElementsAre(step));
      }
    }
    ASSERT_THAT(ocean_.Live(), IsEmpty());
  }
}

}  // namespace
}  // namespace sluice::test
