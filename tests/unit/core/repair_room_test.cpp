// What is promised to steps leaves repair its room.
#include <gtest/gtest.h>

#include "core/cluster/domains.h"
#include "core/cluster/room.h"
#include "core/membership/membership.h"
#include "core/steps/moves.h"
#include "core/windows/grants.h"
#include "scenarios/rig.h"

namespace sluice::test {
namespace {

// As the keepers would. Whether every fragment found room.
bool Repairs(Rig& rig, const std::string& stream) {
  const core::StagedStep& staged = *rig.Find(stream, 0);
  for (std::size_t index = 0; index < staged.contents.puts.size(); ++index) {
    for (const std::uint32_t fragment :
         core::FindMisplaced(rig.state(), staged.contents.placements[index])) {
      const core::PlacementView put = staged.contents.placements[index];
      if (StoredBytes(put.Length(fragment)) > core::RoomToAdopt(rig.state())) return false;
      const Receipt adopter =
          rig.ReceiptOf(core::AdopterOf(rig.state(), staged, put, fragment, 0, false));
      rig.Apply(core::StepCommand{
          staged.generation, core::Adopt{adopter, put.put, fragment, rig.state().map_version}});
    }
  }
  return true;
}

// A step is complete, and steps of `bytes` are declared until one must wait. Then a node dies.
void ExpectRepairBehindSteps(NodeId nodes, std::uint64_t bytes) {
  SCOPED_TRACE(testing::Message() << nodes << " nodes, steps of " << bytes);
  Rig rig({.nodes = nodes});
  rig.Apply("done", DeclareOf(0, StepOf(4 * kMiB, 1)));
  ASSERT_FALSE(rig.Apply("done", rig.Store("done", {0, 0, 0, 4 * kMiB, true})).error);
  rig.Apply("done", core::CloseStream{});
  for (Step step = 0; step == 0 || rig.Find("ahead", step - 1)->has_room(); ++step) {
    ASSERT_FALSE(rig.Apply("ahead", DeclareOf(step, StepOf(bytes, 1))).error);
  }
  const NodeId lost = rig.Find("done", 0)->contents.placements[0].nodes[0];
  rig.Apply(core::DeclareDead{rig.ReceiptOf(lost)});
  EXPECT_TRUE(Repairs(rig, "done"));
  EXPECT_EQ(rig.state().nodes[lost].stored_bytes, 0);
  EXPECT_TRUE(rig.Find("ahead", 0)->has_room());
  EXPECT_FALSE(core::Overpromised(rig.state()));
}

TEST(RepairRoom, IsLeftByStepsThatAreDeclaredAhead) {
  for (const NodeId nodes : {5, 10, 24}) {
    for (std::uint64_t bytes = kMiB; bytes < 8 * kMiB; bytes += 300 * kKiB) {
      ExpectRepairBehindSteps(nodes, bytes);
    }
  }
}

TEST(RepairRoom, IsLeftByOneStepThatTakesAllButTheReserve) {
  const Rig empty({.nodes = 24});
  ExpectRepairBehindSteps(24, core::TotalRoom(empty.state()) * 4 / 5);
}

TEST(RepairRoom, ForWhatFlashCannotTakeLeavesTheStepsThatReadersNeed) {
  Rig rig({.nodes = 4});
  const auto write = [&](const std::string& stream) {
    rig.Apply(stream, DeclareOf(0, StepOf(8 * kMiB, 1)));
    ASSERT_FALSE(rig.Apply(stream, rig.Store(stream, {0, 0, 0, 8 * kMiB})).error);
  };
  write("ocean");
  write("ice");
  rig.Apply(core::DeclareDead{rig.ReceiptOf(3)});
  rig.Apply("ocean", core::CloseStream{});
  // The unread step frees less than the next one must reserve.
  std::int64_t left = core::FreeRoom(rig.state()).all - core::BytesToBringOver(rig.state()) +
                      core::HeldBy(rig.state(), *rig.Find("ice", 0));
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_GT(core::RoomToAdoptEvicted(rig.state(), node), 0);
    ASSERT_LT(core::RoomToAdoptEvicted(rig.state(), node), 16 * kMiB);
    left -= static_cast<std::int64_t>(core::RoomToAdoptEvicted(rig.state(), node));
  }
  EXPECT_GE(left, core::ReservationFor(rig.state(), 8 * kMiB, 1));
}

TEST(RepairRoom, IsAllThatAnEmptyReplacementHasBeyondItsPartOfThePromises) {
  Rig rig({.nodes = 3});
  rig.Apply("done", DeclareOf(0, StepOf(4 * kMiB, 1)));
  ASSERT_FALSE(rig.Apply("done", rig.Store("done", {0, 0, 0, 4 * kMiB})).error);
  rig.Apply("late", DeclareOf(0, StepOf(11 * kMiB, 1)));
  const NodeId lost = rig.Find("done", 0)->contents.placements[0].nodes[0];
  rig.Apply(core::DeclareDead{rig.ReceiptOf(lost)});
  core::Join empty{rig.state().nodes[lost].info};
  empty.node.id = 3;
  empty.node.memory_bytes = 64 * kMiB;
  ASSERT_FALSE(rig.Apply(empty).error);
  ASSERT_GT(rig.state().promised_bytes, 22 * kMiB);
  EXPECT_GT(core::RoomBeyondPromises(rig.state(), 3), 48 * kMiB);
  EXPECT_LT(core::RoomBeyondPromises(rig.state(), 3), 53 * kMiB);
}

TEST(RepairRoom, AndTheRoomThatABacklogLeftAreEnoughForAnotherStreamsStep) {
  Rig rig({.nodes = 5, .memory_bytes = 28 * kMiB});
  const auto write = [&](const std::string& stream, Step step, std::uint64_t bytes) {
    rig.Apply(stream, DeclareOf(step, StepOf(bytes, 1)));
    return rig.Find(stream, step)->has_room() &&
           !rig.Apply(stream, rig.Store(stream, {step, 0, 0, bytes})).error;
  };
  ASSERT_TRUE(write("ice", 0, 38 * kMiB));
  rig.Apply("ice", core::Release{0, {"analysis", 0}});
  for (Step step = 0; write("ocean", step, 2 * kMiB);) ++step;
  rig.Apply(core::DeclareDead{rig.ReceiptOf(1)});
  rig.Apply("ice", DeclareOf(1, StepOf(38 * kMiB, 1)));
  EXPECT_TRUE(rig.Find("ice", 1)->has_room());
  EXPECT_GE(core::FreeRoom(rig.state()).all, core::BytesToBringOver(rig.state()));
}

TEST(RepairRoom, IsNotKeptForAStepThatCannotFitAnyway) {
  Rig rig({.nodes = 3});
  rig.Apply("done", DeclareOf(0, StepOf(kKiB, 1)));
  ASSERT_FALSE(rig.Apply("done", rig.Store("done", {0, 0, 0, kKiB})).error);
  rig.Apply("held", DeclareOf(0, StepOf(6 * kMiB, 1)));
  ASSERT_FALSE(rig.Apply("held", rig.Store("held", {0, 0, 0, 6 * kMiB})).error);
  rig.Apply("held", core::CloseStream{});
  constexpr std::uint64_t kLateBytes = 14 * kMiB;
  rig.Apply("late", DeclareOf(0, StepOf(kLateBytes, 1)));
  ASSERT_TRUE(rig.Find("late", 0)->has_room());
  const NodeId lost = rig.Find("done", 0)->contents.placements[0].nodes[0];
  rig.Apply(core::DeclareDead{rig.ReceiptOf(lost)});
  // Each survivor would have to hold a whole copy of the late step.
  for (const core::Node& node : rig.state().nodes) {
    if (node.info.id == lost) continue;
    ASSERT_GT(node.memory_used() + kLateBytes, node.info.memory_bytes);
    ASSERT_LT(node.memory_used(), node.info.memory_bytes / 2);
  }
  EXPECT_TRUE(Repairs(rig, "done"));
}

TEST(RepairRoom, DoesNotTakeAStreamPastItsCap) {
  constexpr std::uint64_t kCap = 9 * kMiB;
  Rig rig({.nodes = 5, .flash_bytes = kGiB});
  ASSERT_FALSE(rig.Apply(core::SetQuota{"s", {.memory_bytes = kCap}}).error);
  const Declaration declaration = StepOf(5800 * kKiB);
  rig.Apply("s", DeclareOf(0, declaration));
  ASSERT_FALSE(rig.Apply("s", rig.Store("s", {0, 0, 0, 5800 * kKiB})).error);
  rig.silent = {4};
  rig.Apply(core::DeclareDead{rig.ReceiptOf(4)});
  rig.Apply("s", DeclareOf(1, declaration));
  rig.Advance(5s);
  ASSERT_TRUE(rig.Find("s", 1)->has_room());
  ASSERT_TRUE(Repairs(rig, "s"));
  ASSERT_EQ(rig.state().nodes[4].stored_bytes, 0);
  EXPECT_LE(core::HeldBy(rig.state(), rig.StreamOf("s")), kCap);
}

// A node may be unable to take it for reasons that the ledger cannot see, such as files that waste
// the rest of its flash.
TEST(RepairRoom, IsSoughtOnEveryNodeInTurn) {
  constexpr NodeId kNodes = 12;
  Rig rig({.nodes = kNodes});
  rig.Apply("s", DeclareOf(0, StepOf(kKiB, 1)));
  ASSERT_FALSE(rig.Apply("s", rig.Store("s", {0, 0, 0, kKiB})).error);
  const core::StagedStep& staged = *rig.Find("s", 0);
  rig.Apply(core::DeclareDead{rig.ReceiptOf(staged.contents.placements[0].nodes[0])});
  std::set<NodeId> asked;
  for (std::uint64_t round = 1; round <= kNodes; ++round) {
    asked.insert(
        core::AdopterOf(rig.state(), staged, staged.contents.placements[0], 0, round, false));
  }
  EXPECT_EQ(asked.size(), kNodes - 2);  // All but the dead one, and the one with the other copy.
}

// Each node has so many mebibytes.
core::State ClusterOf(const std::vector<std::uint64_t>& memories) {
  std::vector<core::NodeInfo> founders;
  for (const std::uint64_t memory : memories) {
    founders.push_back({.id = static_cast<NodeId>(founders.size()), .memory_bytes = memory * kMiB});
  }
  return core::Genesis({}, founders);
}

// What a backlog may fill of them.
std::int64_t BacklogRoom(const std::vector<std::uint64_t>& memories) {
  return core::FreeRoom(ClusterOf(memories)).safe / static_cast<std::int64_t>(kMiB);
}

TEST(RepairRoom, LeavesAStepThatWaitsItsRoomBesideASmallHost) {
  Rig rig({.nodes = 5, .memory_bytes = 88 * kMiB, .flash_bytes = kGiB});
  core::Join smaller = rig.Restart(4);
  smaller.node.memory_bytes = 27 * kMiB;
  rig.Apply(smaller);
  for (const Step step : {0, 1, 2}) {
    rig.Apply("s", DeclareOf(step, StepOf(step < 2 ? 120 * kMiB : 1000)));
  }
  ASSERT_FALSE(rig.Apply("s", rig.Store("s", {0, 0, 0, 120 * kMiB})).error);
  rig.Advance(10s);
  EXPECT_TRUE(rig.Find("s", 1)->has_room());
}

TEST(RepairRoom, IsWhatTheSmallestHostsAllowWhereEveryStripeMayNeedThem) {
  EXPECT_EQ(BacklogRoom({80, 80, 80, 80, 80, 80}), 5 * 79);
  EXPECT_EQ(BacklogRoom({160, 160, 80, 80, 80, 80}), 5 * 79);
  EXPECT_EQ(BacklogRoom({160, 160, 160, 160, 80, 80}), 631);  // Narrower stripes do without them.
}

TEST(RepairRoom, OnASmallHostLeavesRoomForLargeStepsToFollowOneAnother) {
  Rig rig({.nodes = 4, .memory_bytes = 256 * kMiB});
  core::Join small{rig.state().nodes[0].info};
  small.node.id = 4;
  small.node.host = "small";
  small.node.memory_bytes = 208 * kMiB;
  ASSERT_FALSE(rig.Apply(small).error);
  // The window has its room, and only a backlog yields to what the small host allows.
  Declaration declaration = StepOf(200 * kMiB, 1);
  for (Step step = 0; step < 3; ++step) {
    rig.Apply("s", DeclareOf(step, declaration));
    EXPECT_EQ(rig.Find("s", step)->has_room(), step < 2) << step;
  }
  rig.Apply("s", core::Rewind{0});
  declaration.open_steps = 3;
  for (Step step = 0; step < 3; ++step) {
    rig.Apply("s", DeclareOf(step, declaration));
    EXPECT_TRUE(rig.Find("s", step)->has_room()) << step;
  }
}

TEST(RepairRoom, BesideAMuchSmallerHostIsEnoughForAFullBacklog) {
  Rig rig({.nodes = 4, .memory_bytes = 256 * kMiB});
  core::Join small{rig.state().nodes[0].info};
  small.node.id = 4;
  small.node.host = "small";
  small.node.memory_bytes = 96 * kMiB;
  ASSERT_FALSE(rig.Apply(small).error);
  // Each step stores 180 MiB and reserves 240, and the survivors of a loss have 864.
  for (Step step = 0; step < 4; ++step) {
    rig.Apply("s", DeclareOf(step, StepOf(120 * kMiB, 1)));
    EXPECT_EQ(rig.Find("s", step)->has_room(), step < 3) << step;
  }
}

TEST(RepairRoom, IsNotLeftToAHostThatIsFarTooSmall) {
  EXPECT_GT(BacklogRoom({800, 800, 800, 16}), 1000);
}

TEST(RepairRoom, IsKeptByStripesThatCanDoWithoutSuchAHost) {
  const auto data_fragments = [](const std::vector<std::uint64_t>& memories) {
    return DataFragmentsFor(core::MapOf(ClusterOf(memories)).policy, memories.size());
  };
  EXPECT_EQ(data_fragments({800, 800, 800, 800, 800}), 3);
  EXPECT_EQ(data_fragments({800, 800, 800, 800, 800, 16}), 3);
  EXPECT_EQ(data_fragments({800, 800, 800, 800, 800, 16, 16}), 3);
  EXPECT_EQ(data_fragments({800, 800, 800, 800, 800, 400}), 3);
  EXPECT_EQ(data_fragments({800, 800, 800, 800, 800, 750}), 4);
  EXPECT_EQ(data_fragments({800, 800, 800, 16}), 1);
}

}  // namespace
}  // namespace sluice::test
