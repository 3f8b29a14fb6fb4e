// What the ledger does about index lists, which it never sees.
#include "core/steps/lists.h"

#include <gtest/gtest.h>

#include "protocol/listing.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

constexpr std::uint64_t kShare = 400 * kKiB;
constexpr std::uint64_t kTable = 100 * kKiB;

class ListedSteps : public testing::Test {
 protected:
  // A quarter of the step. The lists of one `cut` have the same names in every step.
  core::Commit Put(Step step, Rank rank, std::uint64_t cut = 0) {
    rig_.Apply("mesh", DeclareOf(step, StepOf(4 * kShare, 4)));
    core::Commit commit = rig_.Store("mesh", {step, rank, 0, kShare + kTable});
    core::Layout layout;
    core::Append(layout, {{rank, cut}, kTable, kShare + kTable});
    commit.layout = core::Pack(layout);
    return commit;
  }
  // Returns the last put, which it has not applied.
  core::Commit AllButOne(Step step, std::uint64_t cut = 0) {
    for (Rank rank = 0; rank < 3; ++rank) {
      const core::Outcome outcome = rig_.Apply("mesh", Put(step, rank, cut));
      EXPECT_FALSE(outcome.error || outcome.to_check);
    }
    return Put(step, 3, cut);
  }
  bool Completes(const core::Commit& commit) {
    EXPECT_FALSE(rig_.Apply("mesh", commit).error);
    return rig_.Find("mesh", commit.step)->complete();
  }

  Rig rig_;
};

TEST_F(ListedSteps, AreCheckedOnceForEachCut) {
  core::Commit last = AllButOne(0);
  EXPECT_FALSE(Completes(last));
  last.checked = rig_.Apply("mesh", last).to_check;
  EXPECT_TRUE(Completes(last));

  core::Commit other = AllButOne(1, /*cut=*/1);
  other.checked = last.checked;
  EXPECT_FALSE(Completes(other));
  EXPECT_TRUE(Completes(AllButOne(2)));
}

TEST_F(ListedSteps, AreCheckedAgainAfterACheckThatLackedSomeLists) {
  core::Commit last = AllButOne(0);
  last.checked = rig_.Apply("mesh", last).to_check;
  last.lists_lost = true;
  EXPECT_TRUE(Completes(last));
  EXPECT_FALSE(Completes(AllButOne(1)));
}

// Otherwise the steps of ranks that run ahead would take the room that is kept for a late one.
TEST_F(ListedSteps, HaveRoomForAllTheirListsFromTheFirstPutOn) {
  EXPECT_FALSE(Completes(Put(0, 0)));
  rig_.Apply("mesh", DeclareOf(1, StepOf(4 * kShare, 4)));
  rig_.Apply("boxes", DeclareOf(0, StepOf(4 * (kShare + kTable), 4)));
  for (const Step step : {0, 1}) {
    EXPECT_EQ(rig_.Find("mesh", step)->room.reservation, rig_.Find("boxes", 0)->room.reservation);
  }
}

}  // namespace
}  // namespace sluice::test
