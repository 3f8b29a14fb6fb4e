// A full ledger must not refuse the very calls that would empty it.
#include <gtest/gtest.h>

#include <string>

#include "core/records/metadata.h"
#include "scenarios/rig.h"
#include "unit/core/followed.h"

namespace sluice::test {
namespace {

class FullLedger : public testing::Test {
 protected:
  [[nodiscard]] std::uint64_t used() const { return rig_.state().metadata_bytes; }
  [[nodiscard]] std::uint64_t budget() const { return core::MetadataBudget(rig_.state()); }

  core::SetWriter WriterOf(Rank rank) {
    return {.participant = rank,
            .token = Token{++last_token_},
            .session = SessionId{1},
            .opened_at = rig_.state().index};
  }
  // As a worker does each time that its wait for a step runs out.
  void WithdrawOpens(const Followed& stream) {
    for (int open = 0; open < 64; ++open) {
      stream.Must(core::WithdrawPins{{"analysis"}, Token{++last_token_}});
    }
  }
  void FillWithWithdrawnOpens() {
    constexpr int kStreams = 24;
    for (int idle = 0; idle < kStreams; ++idle) Followed{rig_, NameOfIdle(idle)}.Must(WriterOf(0));
    for (int idle = 0; idle < kStreams; ++idle) WithdrawOpens({rig_, NameOfIdle(idle)});
    ASSERT_GT(used(), budget());
  }
  // Nothing of this can be forgotten.
  void FillWithPins() {
    Followed other{rig_, "other", StepOf(kKiB)};
    ASSERT_TRUE(other.Puts(0, 1));
    while (used() <= budget()) other.Must(core::Pin{0, {"analysis"}, Token{++last_token_}});
  }
  // After "ocean", so that its opens are forgotten first.
  static std::string NameOfIdle(int number) { return "spare" + std::to_string(number); }

  Rig rig_{{.ledger_bytes = 256 * kKiB}};
  Followed ocean_{rig_};
  std::uint64_t last_token_ = 100;
};

TEST_F(FullLedger, OfWithdrawnOpensTakesAStep) {
  ocean_.Must(WriterOf(0));
  FillWithWithdrawnOpens();
  EXPECT_TRUE(ocean_.Puts(0, 1));
}

TEST_F(FullLedger, OfWithdrawnOpensTakesAWriter) {
  ocean_.Must(WriterOf(0));
  FillWithWithdrawnOpens();
  ocean_.Must(WriterOf(1));
}

TEST_F(FullLedger, OfWithdrawnOpensTakesASubscriber) {
  ocean_.Must(WriterOf(0));
  FillWithWithdrawnOpens();
  ocean_.Subscribe("plots");
}

TEST_F(FullLedger, OfWithdrawnOpensTakesANewStreamAndKeepsItsSums) {
  FillWithWithdrawnOpens();
  ocean_.Must(WriterOf(0));
  std::uint64_t afresh = 0;
  for (const auto& [name, stream] : rig_.state().streams) afresh += core::MetadataOf(stream, name);
  EXPECT_EQ(used(), afresh);
  EXPECT_EQ(rig_.state().stream_metadata_bytes, afresh);
}

TEST_F(FullLedger, StillIgnoresTheLatePinsOfOpensThatItHasForgotten) {
  ocean_.declaration = StepOf(kKiB);
  const core::Pin late{0, {"analysis"}, Token{last_token_ + 1}, 0, SessionId{1}, ocean_.now()};
  WithdrawOpens(ocean_);
  const Token newest{last_token_};
  FillWithWithdrawnOpens();
  ASSERT_TRUE(ocean_.Puts(0, 1));
  ocean_.Must(late);
  EXPECT_EQ(ocean_.Refusal(core::Pin{0, {"analysis"}, newest}), Code::kCancelled);
  EXPECT_TRUE(rig_.Find("ocean", 0)->opens.pins.empty());
  ocean_.Must(core::Pin{0, {"analysis"}, Token{1}, 0, SessionId{1}, ocean_.now()});
  EXPECT_FALSE(rig_.Find("ocean", 0)->opens.pins.empty());
}

TEST_F(FullLedger, OfEarlyPinsDoesNotCallAWriterOneTooMany) {
  constexpr Rank kReaders = 200;
  ocean_.declaration = StepOf(kKiB, 1, kReaders);
  ocean_.Must(WriterOf(0));
  ASSERT_TRUE(ocean_.Puts(0, 1));
  for (Rank rank = 0; rank < kReaders; ++rank) {
    ocean_.Must(core::Pin{
        .step = 1, .consumer = {"analysis", rank}, .token = Token{++last_token_}, .early = true});
  }
  WithdrawOpens(ocean_);
  for (Rank rank = 1; rank < 64; ++rank) ASSERT_EQ(ocean_.Refusal(WriterOf(rank)), std::nullopt);
}

TEST_F(FullLedger, TakesOnlyTheWritersThatItsOldestStepLacks) {
  Followed pair{rig_, "pair", StepOf(kKiB, 2)};
  pair.Must(DeclareOf(0, pair.declaration));
  FillWithPins();
  EXPECT_EQ(pair.Refusal(WriterOf(2)), Code::kBackpressure);
  pair.Must(WriterOf(1));
}

TEST_F(FullLedger, OfAMonitorsStepsTakesAModelsWriters) {
  Followed log{rig_, "log"};
  log.Subscribe("monitor", {.max_lag = 100'000});
  ASSERT_TRUE(log.Puts(0, 200));
  for (Rank rank = 0; rank < 512; ++rank) ocean_.Must(WriterOf(rank));
}

TEST_F(FullLedger, OfAMonitorsStepsKeepsOnlyTheNewestOfAnotherStream) {
  Followed log{rig_, "log"};
  log.Subscribe("monitor", {.max_lag = 100'000});
  ocean_.Subscribe("monitor", {.max_lag = 1});
  ocean_.declaration.keep_newest = true;
  for (Step step = 0; step < 200; ++step) {
    ASSERT_TRUE(log.Puts(step, step + 1) && ocean_.Puts(step, step + 1));
  }
  ocean_.ReadAll({"monitor"});
  EXPECT_LE(ocean_.Live().size(), 1);
}

TEST_F(FullLedger, TakesTheSubscriberThatStepsWaitFor) {
  ASSERT_TRUE(ocean_.Puts(0, 1));
  FillWithPins();
  ocean_.Subscribe("plots", {.ranks = 256});
  for (Rank rank = 0; rank < 256; ++rank) ocean_.ReadAll({"plots", rank});
  EXPECT_TRUE(ocean_.Live().empty());
}

TEST_F(FullLedger, LetsAGroupThatHoldsStepsRestartWithMoreRanks) {
  ocean_.Subscribe("plots");
  ASSERT_TRUE(ocean_.Puts(0, 2));
  FillWithPins();
  ASSERT_EQ(ocean_.Refusal(core::Subscribe{"plots", {.ranks = 2}, ocean_.now()}), std::nullopt);
  for (const Rank rank : {0, 1}) ocean_.ReadAll({"plots", rank}, 2);
  EXPECT_TRUE(ocean_.Live().empty());
}

TEST_F(FullLedger, RefusesASubscriberThatWouldFreeNothing) {
  ocean_.Subscribe("plots");
  ASSERT_TRUE(ocean_.Puts(0, 2));
  FillWithPins();
  EXPECT_EQ(ocean_.Refusal(core::Subscribe{"more", {.from_oldest = true}, ocean_.now()}),
            Code::kBackpressure);
}

TEST_F(FullLedger, RefusesAnAwaitedSubscriberThatWouldLeavePinsNoRoom) {
  ASSERT_TRUE(ocean_.Puts(0, 16));
  FillWithPins();
  EXPECT_EQ(ocean_.Refusal(core::Subscribe{"plots", {.ranks = 2000}, ocean_.now()}),
            Code::kBackpressure);
}

}  // namespace
}  // namespace sluice::test
