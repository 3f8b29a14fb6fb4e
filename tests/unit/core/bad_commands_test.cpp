// Commands that no correct client sends.
#include <gtest/gtest.h>

#include "core/records/metadata.h"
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
  EXPECT_FALSE(
      rig.Apply("sst", core::SetWriter{0, Token{2}, SessionId{2}, {}, "", rig.state().index})
          .error);
}

TEST(BadEntries, StopTheNode) {
  const Bytes junk(3, std::byte{0xFF});
  const Bytes batch = Encode(core::Batch{.commands = {core::Barrier{}}});
  const auto in_format = [&](int format) {
    return Encode(std::vector{Bytes{static_cast<std::byte>(format)}, batch});
  };
  const int present = static_cast<int>(core::kLedgerFormat);
  Bytes overlong = in_format(present);
  overlong.emplace_back();
  for (const Bytes& entry : {junk, core::EntryOf({junk}), Encode(std::vector{batch}), overlong,
                             in_format(present - 1), in_format(present + 1)}) {
    EXPECT_DEATH(core::Ledger().ApplyEntry(entry, {}), "entry 1 .* cannot be decoded");
  }
  EXPECT_EQ(core::Ledger().ApplyEntry(in_format(present), {}).answered.size(), 1);
}

TEST(BadEntries, ABatchThatIsCutShortIsNeverPassedOver) {
  const Rig rig;
  const Bytes whole = Encode(core::Batch{
      .origin = Rig::kOrigin, .commands = {rig.About("sst", DeclareOf(0, StepOf(100)))}});
  for (Bytes cut(whole.begin(), whole.end() - 1); !cut.empty(); cut.pop_back()) {
    EXPECT_DEATH(core::Ledger().ApplyEntry(core::EntryOf({cut, whole}), {}), "cannot be decoded");
  }
}

}  // namespace
}  // namespace sluice::test
