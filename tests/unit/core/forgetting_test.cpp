// What a stream has forgotten is answered as unknown, and lets no late command through.
#include <gtest/gtest.h>

#include "core/records/metadata.h"
#include "core/steps/verdicts.h"
#include "scenarios/rig.h"
#include "support/results.h"

namespace sluice::test {
namespace {

constexpr Step kPastTheBound = 4200;

class Forgetting : public testing::Test {
 protected:
  core::Commit Write(Step step, const std::string& stream = "sst") {
    EXPECT_FALSE(rig_.Apply(stream, DeclareOf(step, StepOf(100))).error);
    core::Commit commit = rig_.Store(stream, {step, 0, 0, 100});
    EXPECT_FALSE(rig_.Apply(stream, commit).error);
    return commit;
  }
  void HandOver(Step step, const std::string& stream = "sst") {
    Write(step, stream);
    EXPECT_FALSE(rig_.Apply(stream, core::Release{step, consumer_}).error);
  }
  std::optional<Code> RefusalOf(core::StreamCommand::Action action) {
    const std::optional<Error> error = rig_.Apply("sst", std::move(action)).error;
    return error ? std::optional(error->code) : std::nullopt;
  }

  const core::Consumer consumer_{"analysis", 0};
  Rig rig_{{.ledger_bytes = 8 * kMiB}};
};

TEST_F(Forgetting, AnAbortNeitherAcknowledgesItsPutAgainNorCallsTheStepReleased) {
  const core::Commit put = Write(0);
  for (Step step = 0; step < kPastTheBound; ++step) {
    rig_.Apply("sst", DeclareOf(step, StepOf(100)));
    rig_.Apply("sst", core::Abort{step});
  }
  EXPECT_EQ(RefusalOf(put), Code::kTooLarge);
  EXPECT_EQ(RefusalOf(core::Pin{0, consumer_}), Code::kTooLarge);
  EXPECT_EQ(RefusalOf(core::Pin{kPastTheBound - 1, consumer_}), Code::kAborted);

  rig_.Apply("sst", core::Rewind{0, Token{1}});
  HandOver(0);
  EXPECT_EQ(RefusalOf(core::Pin{0, consumer_}), Code::kAlreadyFreed);
}

TEST_F(Forgetting, AGapDoesNotCallItsNumbersReleased) {
  constexpr Step kSteps = 2 * kPastTheBound;
  for (Step root = 0; root < kSteps; ++root) HandOver(root * root);
  EXPECT_EQ(RefusalOf(DeclareOf(5, StepOf(100))), Code::kTooLarge);
  EXPECT_EQ(RefusalOf(DeclareOf((kSteps - 9) * (kSteps - 9), StepOf(100))), Code::kAlreadyFreed);
}

TEST_F(Forgetting, IsNotNeededForNumbersThatGoUpEvenly) {
  for (Step step = 0; step < kPastTheBound; ++step) HandOver(10 * step);
  EXPECT_LT(rig_.StreamOf("sst").metadata_bytes, 4 * kKiB);
  EXPECT_EQ(RefusalOf(DeclareOf(10, StepOf(100))), Code::kAlreadyFreed);
  EXPECT_EQ(RefusalOf(DeclareOf(5, StepOf(100))), std::nullopt);
}

TEST_F(Forgetting, KeepsTheHistoriesOfManyStreamsFromFillingTheLedger) {
  for (int member = 0; member < 16; ++member) {
    const std::string name = fmt::format("member{}", member);
    rig_.Apply(name, core::SetWriter{0, Token{1}, SessionId{1}});
    for (Step root = 1; root < 3000 && !HasFailure(); ++root) {
      Write(root * root, name);
      rig_.Apply(name, core::Abort{root * root});
    }
  }
  EXPECT_LT(rig_.state().metadata_bytes, core::MetadataBudget(rig_.state()) / 2);
}

TEST_F(Forgetting, SparesAShortHistoryWhateverElseFillsTheLedger) {
  const auto use = [&](const std::string& name, Step steps) {
    ASSERT_FALSE(rig_.Apply(name, core::SetWriter{0, Token{1}, SessionId{1}}).error);
    for (Step root = 0; root < steps; ++root) HandOver(root * root, name);
  };
  for (int idle = 0; idle < 1000; ++idle) use(fmt::format("idle{}", idle), 0);
  use("sst", 100);
  for (int member = 0; member < 16; ++member) use(fmt::format("member{}", member), 2000);
  EXPECT_GT(rig_.StreamOf("member0").history.known_from, 0);
  HandOver(2);
}

class ManyGiveUps : public Forgetting {
 protected:
  void GiveUp(Step step) {
    ASSERT_FALSE(RefusalOf(DeclareOf(step, StepOf(100, 1, 3))));
    ASSERT_FALSE(RefusalOf(core::Release{step, consumer_, /*saw_incomplete=*/true}));
  }
  Error Next(Rank rank, const std::set<Step>& told = {}) {
    return core::NextToRead(rig_.state(), "sst", rig_.StreamOf("sst"), {"analysis", rank}, {}, told)
        .error();
  }
  // The steps that the rank is told of, if it releases each.
  std::vector<Step> CatchUp(Rank rank) {
    std::vector<Step> told;
    for (Error error = Next(rank); error.code == Code::kIncomplete; error = Next(rank)) {
      EXPECT_FALSE(RefusalOf(core::Release{told.emplace_back(*error.step), {"analysis", rank}}));
    }
    return told;
  }
};

TEST_F(ManyGiveUps, AreAllToldToEachRankThatLags) {
  std::vector<Step> steps;
  for (Step step = 0; step < 1000; ++step) {
    if (step % 100 != 7) GiveUp(steps.emplace_back(3 * step));
    if (step == 500) {
      ASSERT_EQ(CatchUp(1), steps);
    }
  }
  EXPECT_EQ(Next(0).code, Code::kNotYet);
  EXPECT_EQ(CatchUp(1), std::vector(std::ranges::upper_bound(steps, 1500), steps.end()));
  rig_.Apply("sst", core::Rewind{300, Token{1}});
  EXPECT_EQ(CatchUp(2), std::vector(steps.begin(), std::ranges::lower_bound(steps, 300)));
  EXPECT_TRUE(rig_.StreamOf("sst").give_ups.older.empty());
}

TEST_F(ManyGiveUps, AreToldOnceToAReaderThatReleasesOnlySome) {
  for (Step step = 0; step < 300; ++step) GiveUp(step);
  EXPECT_EQ(Next(1, {0}).step, 1);
  rig_.Apply("sst", core::Release{1, {"analysis", 1}, /*saw_incomplete=*/true});
  EXPECT_EQ(Next(1, {0}).step, 2);
}

TEST_F(ManyGiveUps, ThatAreForgottenAreNotPassedInSilence) {
  for (Step root = 0; root < 1000; ++root) GiveUp(root * root);
  const Error forgotten = Next(1);
  EXPECT_EQ(std::pair(forgotten.code, forgotten.step),
            std::pair(Code::kTooLarge, std::optional<Step>(0)));
  rig_.Apply("sst", core::Release{0, {"analysis", 1}});
  EXPECT_GE(CatchUp(1).size(), 500);
}

TEST_F(Forgetting, GroupsGivesACleanEndOnlyToAReaderThatHasHadAStep) {
  for (Step step = 0; step <= core::kMaxGroupsNoted; ++step) {
    Declaration declaration = StepOf(100);
    declaration.consumers = {{std::to_string(step), 1}};
    rig_.Apply("sst", DeclareOf(step, declaration));
    rig_.Apply("sst", core::Abort{step});
  }
  rig_.Apply("sst", core::CloseStream{});
  const auto next = [&](const char* group, bool has_read) {
    return core::NextToRead(rig_.state(), "sst", rig_.StreamOf("sst"), {group}, {}, {}, has_read);
  };
  EXPECT_TRUE(FailsWith(next("misspelt", false), Code::kInvalidArgument, "remembers no"));
  EXPECT_TRUE(FailsWith(next("0", true), Code::kEndOfStream));
}

TEST_F(Forgetting, ByDormancyLetsNoLateCloseOrRewindThrough) {
  HandOver(0);
  const LogIndex looked_at = rig_.state().index;
  rig_.Apply("sst", core::CloseStream{looked_at});
  HandOver(1);
  for (int other = 0; rig_.state().FindStream("sst") != nullptr; ++other) {
    HandOver(0, fmt::format("other{}", other));
  }
  EXPECT_EQ(RefusalOf(core::CloseStream{looked_at}), Code::kUnavailable);
  EXPECT_EQ(RefusalOf(core::Rewind{0, Token{1}, looked_at}), Code::kUnavailable);
  EXPECT_FALSE(rig_.StreamOf("sst").closed());
  EXPECT_EQ(RefusalOf(core::CloseStream{rig_.state().index}), std::nullopt);
}

}  // namespace
}  // namespace sluice::test
