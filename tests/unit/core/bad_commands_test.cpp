// Commands that no correct client sends.
#include <gtest/gtest.h>

#include "core/budget/metadata.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

bool Refused(const core::Outcome& outcome, Code code) {
  return outcome.error && outcome.error->code == code;
}

// A later put that names the digest would be given the wrong boxes.
TEST(BadCommands, ALayoutMustMatchItsDigest) {
  Rig rig;
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  core::Commit forged = rig.Store("sst", {0, 0, 0, 50});
  forged.layout.value().digest = rig.Store("sst", {0, 0, 50, 100}).layout.value().digest;
  EXPECT_TRUE(Refused(rig.Apply("sst", forged), Code::kInvalidArgument));
}

// Nor may a replica that has the digest in a tiling decide otherwise than a restored one.
TEST(BadCommands, AKnownDigestLetsNoOtherLayoutIn) {
  Rig rig;
  for (const Step step : {0, 1}) rig.Apply("sst", DeclareOf(step, StepOf(100)));
  const core::Commit honest = rig.Store("sst", {0, 0, 0, 100});
  rig.Apply("sst", honest);
  rig.Apply("sst", core::Abort{0, rig.state().index});

  core::Commit outside = rig.Store("sst", {1, 0, 500, 600});
  outside.layout.value().digest = honest.layout.value().digest;
  core::Ledger restored;
  ASSERT_TRUE(restored.Restore(rig.ledger().Snapshot()).value_or(false));
  rig.on_applied = [&](const auto&, ByteView entry, const core::Applied& applied) {
    EXPECT_EQ(Encode(restored.ApplyEntry(entry, Rig::kOrigin)), Encode(applied));
  };
  rig.Apply("sst", outside);
  EXPECT_EQ(restored.Snapshot(), rig.ledger().Snapshot());
  EXPECT_EQ(rig.Find("sst", 1)->tiles().BoxesAt(0).outline,
            honest.layout.value().body.value().outline);
}

TEST(BadCommands, APutMustBeProtected) {
  Rig rig;
  rig.Apply("sst", DeclareOf(0, StepOf(100)));
  const core::Commit mirrored = rig.Store("sst", {0, 0, 0, 100});
  const auto placed_on = [&](std::vector<NodeId> nodes) {
    core::Commit commit = mirrored;
    Striping striping = commit.placement.value().striping;
    striping.parity = nodes.size() - 1;
    commit.placement = core::Pack(Placement{PutId{1}, striping, std::move(nodes)});
    return rig.Apply("sst", commit);
  };
  EXPECT_TRUE(Refused(placed_on({0}), Code::kInvalidArgument));
  EXPECT_TRUE(Refused(placed_on({0, 0}), Code::kUnavailable));
  EXPECT_TRUE(Refused(placed_on({0, kNoNode}), Code::kUnavailable));
  EXPECT_TRUE(Refused(placed_on({0, 99}), Code::kUnavailable));
  EXPECT_FALSE(placed_on({0, 1}).error);
}

TEST(BadCommands, WritersAloneCannotOutgrowTheLedger) {
  Rig rig({.ledger_bytes = 6 * kMiB});
  core::Outcome outcome;
  for (Rank rank = 0; rank < 100'000 && !outcome.error; ++rank) {
    outcome = rig.Apply("sst", core::SetWriter{rank, Token{1}, SessionId{1}});
  }
  EXPECT_TRUE(Refused(outcome, Code::kTooLarge));
  EXPECT_LT(rig.state().metadata_bytes, core::MetadataBudget(rig.state()));
  EXPECT_FALSE(rig.Apply("sst", core::SetWriter{0, Token{2}, SessionId{2}}).error);
}

TEST(BadCommands, AMalformedEntryOnlyTakesItsIndex) {
  core::Ledger ledger;
  const Bytes junk(3, std::byte{0xFF});
  for (const Bytes& entry : {junk, Encode(std::vector<Bytes>{junk})}) {
    EXPECT_TRUE(ledger.ApplyEntry(entry, Incarnation{}).answered.empty());
  }
  EXPECT_EQ(ledger.state().index, 2);
}

TEST(BadCommands, ABatchThatIsCutShortKeepsItsWholeCommandsAndIsNotAnswered) {
  const Rig rig;
  const auto batch_of = [&](std::initializer_list<Step> steps) {
    core::Batch batch{.origin = Rig::kOrigin, .serial = *steps.begin()};
    for (const Step step : steps) {
      batch.commands.push_back(rig.About("sst", DeclareOf(step, StepOf(100))));
    }
    return Encode(batch);
  };
  const Bytes both = batch_of({0, 1});
  for (Bytes cut(both.begin(), both.end() - 1); !cut.empty(); cut.pop_back()) {
    core::Ledger ledger;
    ASSERT_TRUE(ledger.Restore(rig.ledger().Snapshot()).value_or(false));
    const core::Applied applied =
        ledger.ApplyEntry(Encode(std::vector{cut, batch_of({2})}), Rig::kOrigin);
    ASSERT_EQ(applied.answered.size(), 1);
    EXPECT_EQ(applied.answered.front().serial, 2);
    const auto& live = ledger.state().streams.at("sst").live;
    EXPECT_EQ(live.contains(0), cut.size() >= batch_of({0}).size());
    EXPECT_FALSE(live.contains(1));
    EXPECT_TRUE(live.contains(2));
  }
}

}  // namespace
}  // namespace sluice::test
