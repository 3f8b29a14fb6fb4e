// What a salvaged ledger makes of streams that changed in the entries that it lacks.
#include <gtest/gtest.h>

#include "core/ledger.h"
#include "core/membership/membership.h"
#include "core/steps/verdicts.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

class SalvageTest : public testing::Test {
 protected:
  static State Founded() {
    std::vector<NodeInfo> founders;
    for (NodeId id = 0; id < 3; ++id) {
      founders.push_back({.id = id, .memory_bytes = 4 * kMiB, .ledger_bytes = kMiB});
    }
    return Genesis({}, founders);
  }
  static Declare Declaring(Step step) {
    const Declaration declaration{
        .arrays = {{"a", DType::kUint32, {4}}}, .participants = 1, .consumers = {{"g", 1}}};
    return {step, Named<Declaration>{core::DigestOfDeclaration(declaration), declaration}};
  }

  std::optional<Error> Do(Epoch epoch, StreamCommand::Action action) {
    const Batch batch{Incarnation{1}, 1, {StreamCommand{"s", epoch, std::move(action)}}};
    const Bytes entry = EntryOf({Encode(batch)});
    return ledger_.ApplyEntry(entry, batch.origin).answered.at(0).outcomes.at(0).error;
  }
  void Free(std::initializer_list<Step> steps) {
    for (const Step step : steps) {
      EXPECT_FALSE(Do(0, Declaring(step)));
      EXPECT_FALSE(Do(0, Abort{step}));
    }
  }
  void Salvage(bool vouched = false) { ledger_.Salvage({kEraSpan, kEraSpan, vouched}); }
  [[nodiscard]] const Stream& stream() const { return ledger_.state().streams.at("s"); }
  // The first step in doubt, if a new reader would be told of one.
  [[nodiscard]] std::optional<Step> Gap() const {
    const Status whole = CheckNoGap("s", stream(), {"g", 0});
    return whole ? std::nullopt : whole.error().step;
  }

  Ledger ledger_{Founded()};
};

TEST_F(SalvageTest, AWriterFromBeforeRevealsAStreamThatWasUnknown) {
  Salvage();
  EXPECT_EQ(Do(0, Declaring(5)).value().code, Code::kDataLost);
  EXPECT_EQ(Do(kEraSpan, Declaring(5)).value().code, Code::kDataLost);
  EXPECT_FALSE(Do(kEraSpan, Rewind{5, Token{1}}));
  EXPECT_FALSE(Do(kEraSpan + 1, Declaring(5)));
  EXPECT_EQ(Gap(), 0);
}

TEST_F(SalvageTest, AWriterFromBeforeRevealsARewindThatWasLost) {
  Free({0, 1, 2, 3, 4, 5, 6});
  EXPECT_FALSE(Do(0, Declaring(7)));
  Salvage();
  EXPECT_EQ(Do(0, Declaring(8)).value().step, 7);
  EXPECT_FALSE(Do(kEraSpan, Rewind{6, Token{1}}));
  EXPECT_EQ(Gap(), std::nullopt);

  // Its epoch is the first rewind's too, but of another era.
  EXPECT_EQ(Do(1, Declaring(6)).value().code, Code::kDataLost);
  EXPECT_EQ(Gap(), 0);
}

TEST_F(SalvageTest, AReaderThatKnowsOfALostRewindIsToldThatEveryStepIsInDoubt) {
  Free({0, 1, 2, 3, 4, 5, 6});
  EXPECT_FALSE(Do(0, Declaring(7)));
  Salvage();
  EXPECT_EQ(CheckEpoch("s", stream(), 0).error().step, 7);
  EXPECT_EQ(CheckEpoch("s", stream(), 1).error().step, 0);
}

TEST_F(SalvageTest, AStreamThatIsNeverResumedGivesUpItsRoom) {
  EXPECT_FALSE(Do(0, Declaring(7)));
  Salvage();
  ASSERT_EQ(stream().phase(), Phase::kIdle);
  EXPECT_FALSE(Do(stream().epoch(), LapseClaim{stream().dormancy.finished_at}));
  EXPECT_EQ(stream().phase(), Phase::kAbandoned);
}

TEST_F(SalvageTest, AStepThatWasOvertakenIsInDoubt) {
  Free({0, 1, 2, 4, 3});
  EXPECT_FALSE(Do(0, Declaring(6)));
  Salvage(/*vouched=*/true);
  EXPECT_FALSE(Do(kEraSpan, Rewind{6, Token{1}}));
  EXPECT_EQ(Gap(), 5);
}

TEST_F(SalvageTest, NumbersThatAStreamStridesOverAreNotInDoubt) {
  Free({10, 20});
  EXPECT_FALSE(Do(0, Declaring(30)));
  Salvage(/*vouched=*/true);
  EXPECT_FALSE(Do(kEraSpan, Rewind{30, Token{1}}));
  EXPECT_EQ(Gap(), std::nullopt);
}

TEST_F(SalvageTest, EveryUnfreedNumberIsInDoubtUnlessTheDisksVouch) {
  Free({3, 4});
  EXPECT_FALSE(Do(0, Declaring(6)));
  Salvage();
  EXPECT_FALSE(Do(kEraSpan, Rewind{6, Token{1}}));
  EXPECT_EQ(Gap(), 0);
}

TEST_F(SalvageTest, AWriterFromBeforeRevealsTheGapBelowAStreamThatWasBegunAnew) {
  Salvage();
  EXPECT_FALSE(Do(kEraSpan, Declaring(5)));
  EXPECT_EQ(Do(0, Declaring(3)).value().code, Code::kDataLost);
  EXPECT_FALSE(Do(kEraSpan, Declaring(6)));
  EXPECT_EQ(Gap(), 0);
}

TEST_F(SalvageTest, AReleaseFromBeforeSparesTheStepThatTookItsNumber) {
  EXPECT_FALSE(Do(0, Declaring(0)));
  Salvage();
  EXPECT_TRUE(ledger_.state().steps.empty());
  EXPECT_FALSE(Do(kEraSpan, Rewind{0, Token{1}}));
  EXPECT_FALSE(Do(kEraSpan + 1, Declaring(0)));
  EXPECT_FALSE(Do(0, Release{0, {"g", 0}}));
  EXPECT_EQ(ledger_.state().steps.at(Generation{kEraSpan + 1}).holders.groups[0].released.count, 0);
}

}  // namespace
}  // namespace sluice::core
