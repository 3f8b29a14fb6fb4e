// What a stream has forgotten is answered as unknown, and lets no late command through.
#include <gtest/gtest.h>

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
  for (Step step = 0; step < kPastTheBound; ++step) HandOver(10 * step);
  EXPECT_EQ(RefusalOf(DeclareOf(5, StepOf(100))), Code::kTooLarge);
  EXPECT_EQ(RefusalOf(DeclareOf(10 * (kPastTheBound - 9), StepOf(100))), Code::kAlreadyFreed);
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
