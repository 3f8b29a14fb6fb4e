#include "node/history/step_history.h"

#include <gtest/gtest.h>

#include <numeric>

#include "node/history/log_clock.h"
#include "scenarios/rig.h"

namespace sluice::node {
namespace {

class StepHistoryTest : public testing::Test {
 protected:
  using Stage = wire::StepRecord::Stage;
  static constexpr std::size_t kBytes = 256 * kKiB;

  StepHistoryTest() {
    rig_.on_applied = [this](const auto&, ByteView, const core::Applied& applied) {
      history_.OnApplied(applied.changes, now_);
      roomy_.OnApplied(applied.changes, now_);
      ASSERT_LE(history_.bytes(), kBytes);
    };
  }

  void Do(std::uint64_t time, core::StreamCommand::Action action, const std::string& stream = "s") {
    now_ = time;
    const core::Outcome outcome = rig_.Apply(stream, std::move(action));
    ASSERT_FALSE(outcome.error) << outcome.error.value_or(Error{}).message;
  }
  void Put(std::uint64_t time, const test::Slice& slice, std::uint32_t spent_ms = 0) {
    core::Commit commit = rig_.Store("s", slice);
    commit.spent_ms = spent_ms;
    Do(time, commit);
  }
  void HandOver(const std::string& stream, Step step) {
    Do(now_ + 1, test::DeclareOf(step, test::StepOf(10)), stream);
    Do(now_, rig_.Store(stream, {step, 0, 0, 10}), stream);
    Do(now_, core::Release{step, {"analysis", 0}}, stream);
  }
  wire::StepRecord Newest() const { return history_.Read({"s", 1}).at(0); }

  test::Rig rig_;
  std::uint64_t now_ = 1;
  StepHistory history_{rig_.state(), kBytes};
  StepHistory roomy_{rig_.state(), kGiB};
};

TEST_F(StepHistoryTest, NamesTheLastRankAndTheLongestPutAndTimesEachGroup) {
  Declaration declaration = test::StepOf(400, 3, 2);
  declaration.consumers.push_back({"plots", 1});
  Do(100, test::DeclareOf(7, declaration));
  Put(150, {.step = 7, .rank = 2, .first = 300, .end = 400, .seal = false}, 90);
  Put(200, {7, 0, 0, 100}, 5);
  Put(300, {7, 2, 200, 300}, 6);
  EXPECT_FALSE(Newest().last_put);
  Put(900, {7, 1, 100, 200}, 7);
  Put(950, {7, 0, 0, 100}, 5000);  // A repeat.
  Do(1000, core::Release{7, {"analysis", 1}});
  Do(1100, core::Release{7, {"plots", 0}});
  EXPECT_EQ(Newest().stage, Stage::kComplete);
  Do(1500, core::Release{7, {"analysis", 0}});

  const wire::StepRecord record = Newest();
  EXPECT_EQ(record.stage, Stage::kFreed);
  EXPECT_EQ(std::tuple(record.declared_us, record.waited_us, record.first_seal_us,
                       record.last_seal_us, record.ended_us),
            std::tuple(100U, 0U, 200U, 900U, 1500U));
  EXPECT_EQ(std::pair(record.last_put.value().rank, record.last_put.value().spent_ms),
            std::pair(1U, 7U));
  EXPECT_EQ(std::pair(record.longest_put.value().rank, record.longest_put.value().spent_ms),
            std::pair(2U, 90U));
  EXPECT_EQ(record.raw_bytes, 400);
  EXPECT_EQ(record.packed_bytes, 400);
  EXPECT_EQ(record.groups.at(0).ended_us, 1500);
  EXPECT_EQ(record.groups.at(1).ended_us, 1100);
}

TEST_F(StepHistoryTest, TimesAWaitForRoomAndTellsADiscardedStepFromAFreedOne) {
  Declaration declaration = test::StepOf(10);
  declaration.queue_limit = 1;
  Do(100, test::DeclareOf(0, declaration));
  Put(110, {0, 0, 0, 10});
  Do(200, test::DeclareOf(1, declaration));
  EXPECT_EQ(Newest().stage, Stage::kWaiting);
  Do(900, core::Release{0, {"analysis", 0}});
  Put(950, {1, 0, 0, 10});
  Do(990, core::Abort{1});
  EXPECT_EQ(Newest().waited_us, 700);
  EXPECT_EQ(Newest().wait_cause, WaitCause::kQueueLimit);
  EXPECT_EQ(Newest().stage, Stage::kDiscarded);
  EXPECT_EQ(Newest().groups.at(0).stage, wire::StepRecord::Group::Stage::kHolding);
}

TEST_F(StepHistoryTest, AStepMayComeAndGoInOneEntry) {
  rig_.Apply(
      {rig_.About("s", test::DeclareOf(0, test::StepOf(10))), rig_.About("s", core::Abort{0})});
  EXPECT_EQ(Newest().stage, Stage::kDiscarded);
}

TEST_F(StepHistoryTest, AQuickStreamLeavesASlowOneItsRecordsAndEndedStreamsGiveWay) {
  for (int number = 0; number < 400; ++number) HandOver(fmt::format("ended {}", number), 0);
  now_ += 1'000'000;
  for (Step step = 0; step < 3000; ++step) {
    if (step % 150 == 0) HandOver("slow", step);
    HandOver("s", step);
  }
  EXPECT_EQ(history_.Read({"slow"}).size(), 20);
  EXPECT_GT(history_.Read({"s"}).size(), 500);
  EXPECT_EQ(history_.streams().size(), 2);
  EXPECT_EQ(Newest().step, 2999);
  const auto& counts = history_.streams().at("s").fill.counts;
  EXPECT_EQ(std::reduce(counts.begin(), counts.end()), 3000);
  EXPECT_EQ(roomy_.streams().at("s").steps.size(), wire::kMostRecordedSteps);
}

TEST_F(StepHistoryTest, ANodeThatSkipsEntriesGuessesNothingAndAnotherKnows) {
  Do(100, test::DeclareOf(0, test::StepOf(10)));
  history_.OnRestored();
  Put(200, {0, 0, 0, 10});
  EXPECT_TRUE(history_.has_gaps());
  EXPECT_EQ(Newest().stage, Stage::kUnknown);
  std::vector<wire::StepRecord> records = history_.Read({"s"});
  MergeRecords(records, roomy_.Read({"s"}), 5);
  MergeRecords(records, history_.Read({"s"}), 5);
  EXPECT_EQ(Encode(records), Encode(roomy_.Read({"s"})));
}

TEST(LogClock, GoesOnFromALeaderThatWasAheadAndIgnoresOldEntries) {
  LogClock clock(1s);
  clock.NoteEntry(5, Instant(1s));
  EXPECT_EQ(clock.At(Instant(1s)), 2'000'000);
  clock.NoteEntry(9'000'000, Instant(1s));
  EXPECT_EQ(clock.At(Instant(2s)), 10'000'000);
}

}  // namespace
}  // namespace sluice::node
