// The ledger borrows from the arenas for steps that outgrow its own share, and gives it back.
#include <gtest/gtest.h>

#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

class Loan : public testing::Test {
 protected:
  static constexpr std::uint64_t kMemory = 8 * kMiB;

  static RigOptions Options(std::uint64_t memory) {
    return {.nodes = 9, .memory_bytes = memory, .ledger_bytes = 256 * kKiB, .lends = true};
  }

  // The first error.
  static std::optional<Error> Fill(Rig& rig, Step step, Rank ranks, std::uint64_t boxes = 1) {
    const std::uint64_t each = 2 * boxes;
    std::optional<Error> error =
        rig.Apply("sst", DeclareOf(step, StepOf(ranks * each, ranks))).error;
    for (Rank rank = 0; rank < ranks && !error; ++rank) {
      core::Layout layout;
      for (std::uint64_t box = 0; box < boxes; ++box) {
        core::Append(layout, 0, 1, {{rank * each + 2 * box}, {1}});
      }
      core::Commit commit = rig.Store("sst", {step, rank, 0, boxes});
      commit.layout = core::Pack(layout);
      error = rig.Apply("sst", commit).error;
      EXPECT_LE(rig.state().metadata_bytes, core::MetadataBudget(rig.state()) + kKiB);
      EXPECT_GE(core::FreeRoom(rig.state()).all, 0);
    }
    return error;
  }
  void Release(Step step) { rig_.Apply("sst", core::Release{step, {"analysis", 0}}); }

  Rig rig_{Options(kMemory)};
};

TEST_F(Loan, IsNotTakenForAStepThatFits) {
  for (Step step = 0; step < 2; ++step) ASSERT_FALSE(Fill(rig_, step, 32));
  EXPECT_EQ(rig_.state().loan_bytes, 0);
}

TEST_F(Loan, LetsTwoStepsOfManyRanksFillAndNoThird) {
  for (Step step = 0; step < 2; ++step) ASSERT_FALSE(Fill(rig_, step, 4000));
  EXPECT_EQ(Fill(rig_, 2, 4000).value_or(Error{}).code, Code::kBackpressure);
  const std::uint64_t loan = rig_.state().loan_bytes;
  for (Step step = 2; step < 8; ++step) {
    Release(step - 2);
    ASSERT_FALSE(Fill(rig_, step, 4000));
    EXPECT_LE(rig_.state().loan_bytes, loan + loan / 4);
  }
  EXPECT_EQ(rig_.state().last_tiling, 1);
}

TEST_F(Loan, GrowsWithAStepThatIsCutFinely) {
  ASSERT_FALSE(Fill(rig_, 0, 8, 4000));
  EXPECT_GT(rig_.state().loan_bytes, kMiB);
}

TEST_F(Loan, IsGivenBackToAStepThatNeedsTheMemory) {
  ASSERT_FALSE(Fill(rig_, 0, 8, 4000));
  Release(0);
  const auto nearly_all = static_cast<std::uint64_t>(core::TotalRoom(rig_.state())) / 6 * 5;
  ASSERT_FALSE(rig_.Apply("other", DeclareOf(0, StepOf(nearly_all))).error);
  EXPECT_TRUE(rig_.Find("other", 0)->has_room());
  EXPECT_EQ(rig_.state().loan_bytes, 0);
}

// The ranks are known from the declaration, and how finely they cut is not.
TEST_F(Loan, ARefusalNamesASizeThatWouldDo) {
  for (const auto& [ranks, boxes] : {std::pair(20'000U, 1U), {64U, 2000U}}) {
    Rig small(Options(kMemory));
    const Error error = Fill(small, 0, ranks, boxes).value_or(Error{});
    ASSERT_EQ(error.code, Code::kTooLarge);
    EXPECT_EQ(small.Find("sst", 0) == nullptr, boxes == 1);
    const std::size_t advice = error.message.find("--memory by ");
    ASSERT_NE(advice, std::string::npos) << error.message;
    Rig larger(Options(kMemory + std::stoul(error.message.substr(advice + 12)) * kMiB));
    EXPECT_FALSE(Fill(larger, 0, ranks, boxes));
  }
}

}  // namespace
}  // namespace sluice::test
