// How long a node takes to rebuild a lost disk, and what it reads for that. Times are the
// simulator's, and so exact.
#include <cstring>
#include <ranges>

#include "sim/staged/user.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

constexpr std::uint32_t kPacedNodes = 7;

// Its readers hold every step, and then the last node restarts with no disk.
class WipedNode {
 public:
  explicit WipedNode(Plan plan) : rig_(WithoutQueueLimit(std::move(plan)), 1) {
    rig_.history.holding = true;
    const auto written = [&] {
      if (!witness().node) return false;
      const auto& steps = witness().node->ledger().state().steps;
      return steps.size() == rig_.plan.streams[0].steps &&
             std::ranges::all_of(std::views::values(steps), &core::StagedStep::complete);
    };
    EXPECT_TRUE(rig_.Await(written, 120s));
    EXPECT_TRUE(rig_.Run(10s));
    lost_fragments_ = HeldFragments();
    rig_.cluster.Kill(victim());
    ++victim().data_losses;
    victim().disk = rig_.cluster.BlankDisk();
    sent_before_ = SentBytes();
    rig_.cluster.Start(victim());
  }

  // From the first fragment until the ledger counts on the node again.
  Duration TimeToRepair() {
    EXPECT_TRUE(rig_.Await([&] { return HeldFragments() > 0; }, 10s));
    const Instant began = rig_.world.Now();
    const core::State& state = victim().node->ledger().state();
    EXPECT_TRUE(rig_.Await([&] { return state.nodes.back().state() == NodeState::kUp; }, 120s));
    return rig_.world.Now() - began;
  }

  std::uint64_t RepairedFragments() { return victim().node->Usage().repaired_bytes / kBlockBytes; }
  std::uint64_t HeldFragments() {
    const auto& store = victim().node->store();
    std::uint64_t fragments = 0;
    for (const Generation step : store.Generations()) fragments += store.Inventory(step).size();
    return fragments;
  }
  std::uint64_t FragmentsRead() { return (SentBytes() - sent_before_) / kBlockBytes; }
  testing::AssertionResult IsReadToTheEnd() {
    rig_.history.holding = false;
    return rig_.Await([&] { return rig_.StepsRead() == rig_.plan.streams[0].steps; }, 120s);
  }
  [[nodiscard]] std::uint64_t lost_fragments() const { return lost_fragments_; }

 private:
  static Plan WithoutQueueLimit(Plan plan) {
    plan.streams[0].declaration.queue_limit = 0;
    plan.streams[0].producer_pace = 1ms;
    return plan;
  }

  Machine& witness() { return rig_.cluster.machines().front(); }
  Machine& victim() { return rig_.cluster.machines().back(); }
  std::uint64_t SentBytes() {
    std::uint64_t bytes = 0;
    for (const Machine& machine : rig_.cluster.machines()) {
      if (machine.node) bytes += machine.node->Usage().sent_bytes;
    }
    return bytes;
  }

  Rig rig_;
  std::uint64_t sent_before_ = 0;
  std::uint64_t lost_fragments_ = 0;
};

TEST(RepairPace, ManyFragmentsShareARoundTripOfALongLink) {
  Plan plan = PlanFor(kPacedNodes, 120);
  plan.arena_bytes = 4 * kMiB;
  plan.link.latency = 10ms;
  WipedNode wiped(plan);
  const std::uint64_t round_trips = wiped.TimeToRepair() / (2 * plan.link.latency);
  EXPECT_GT(wiped.HeldFragments(), 8 * round_trips);
  EXPECT_EQ(wiped.RepairedFragments(), wiped.HeldFragments()) << "each is rebuilt once";
}

Plan OnSlowLinks(node::UpkeepLimits limits) {
  Plan plan = PlanFor(10, 24);
  plan.policy.data = 3;
  plan.streams[0].declaration.arrays[0].shape[0] *= 8;
  plan.arena_bytes = 4 * kMiB;
  plan.link.bytes_per_s = kMiB;
  plan.upkeep = limits;
  return plan;
}

TEST(RepairPace, OthersRebuildForANodeThatLacksMuch) {
  WipedNode wiped(OnSlowLinks({.fragments_for_help = 100}));
  wiped.TimeToRepair();
  EXPECT_EQ(wiped.RepairedFragments(), 0);
  EXPECT_EQ(wiped.HeldFragments(), wiped.lost_fragments());
  EXPECT_TRUE(wiped.IsReadToTheEnd());
}

TEST(RepairPace, InALargeClusterTheyAlsoAdoptSome) {
  WipedNode wiped(
      OnSlowLinks({.fragments_a_turn = 50, .fragments_for_help = 100, .nodes_for_adoption = 10}));
  wiped.TimeToRepair();
  EXPECT_LT(wiped.HeldFragments(), wiped.lost_fragments() * 3 / 4);
  EXPECT_TRUE(wiped.IsReadToTheEnd());
}

// Six devices supply what one has to write, so the node's arena stays full.
TEST(RepairPace, LittleIsReadThatThereIsNoRoomFor) {
  Plan plan = PlanFor(kPacedNodes, 60);
  plan.policy.data = 1;
  plan.arena_bytes = 256 * kKiB;
  plan.flash_bytes = 16 * kMiB;
  plan.flash_bytes_per_s = 128 * kKiB;
  WipedNode wiped(plan);
  const Duration took = wiped.TimeToRepair();
  const std::uint64_t repaired = wiped.HeldFragments();
  ASSERT_GT(repaired * kBlockBytes, 3 * plan.arena_bytes);
  EXPECT_LT(wiped.FragmentsRead(), repaired * 11 / 10);
  EXPECT_LT(took, Duration(1s) * repaired * kBlockBytes / plan.flash_bytes_per_s);
}

TEST(RepairPace, ADeadNodesStepsAreProtectedNewestFirstAndAllWithinASecond) {
  constexpr Step kSteps = 120;
  Plan plan = PlanFor(kPacedNodes, kSteps);
  plan.arena_bytes = 16 * kMiB;
  plan.streams[0].declaration.arrays[0].shape[0] *= 4;
  plan.streams[0].declaration.queue_limit = 0;
  plan.streams[0].producer_pace = 1ms;
  Rig rig(plan, 1);
  rig.history.holding = true;
  ASSERT_TRUE(rig.Run(20s));
  const core::State& state = rig.cluster.machines().front().node->ledger().state();
  ASSERT_EQ(state.steps.size(), kSteps);
  Machine& victim = rig.cluster.machines().back();
  rig.cluster.Kill(victim);
  ASSERT_TRUE(rig.Await([&] { return state.nodes[victim.id].dead; }, 20s));

  const auto moved = [&](const auto& entry) { return entry.second.ShareOf(victim.id).bytes == 0; };
  const auto newest = std::views::reverse(state.steps) | std::views::take(4);
  ASSERT_TRUE(rig.Await([&] { return std::ranges::all_of(newest, moved); }, 1s));
  EXPECT_FALSE(std::ranges::all_of(state.steps | std::views::take(4), moved));
  EXPECT_TRUE(rig.Await([&] { return std::ranges::all_of(state.steps, moved); }, 1s));
}

// Each node has more of the newer step to rebuild than it does at once, and starts with that.
TEST(RepairPace, AStepThatIsFreedMeanwhileHoldsUpNoOther) {
  Plan plan = PlanFor(5, 0);
  plan.streams.clear();
  plan.policy.data = 2;
  plan.arena_bytes = 8 * kMiB;
  plan.link.latency = 5ms;
  Users users(1, plan);
  User user = users.Connect("rank");
  const User::WriterPtr writer = user.OpenWriter("s");
  for (const Step step : {0, 1}) {
    const Bytes bytes(step == 0 ? 256 * kKiB : 12 * kMiB);
    const Declaration declaration{.arrays = {{"a", DType::kUint8, {bytes.size()}}},
                                  .consumers = {{"g", 1}}};
    const client::PutCall put{step,
                              client::Schema::Of(declaration).value(),
                              {{"a", {{0}, {bytes.size()}}, DType::kUint8, bytes.data()}}};
    test::Must(user.Wait(user.Start(User::kPatience, &client::Session::Put, writer, put)));
  }
  const User::StepPtr newer = test::Must(user.Wait(user.StartOpen(User::OpenReader("s"), 1)));

  auto& machines = users.cluster.machines();
  const NodeId gateway = user.Gateway().id;
  const Machine& victim = machines[gateway == 4 ? 3 : 4];
  const node::Node& witness = *machines[gateway].node;
  victim.process->Pause();
  ASSERT_TRUE(users.world.RunUntil([&] { return witness.Usage().repaired_bytes > 0; }, 20s));
  user.Release(newer);
  EXPECT_TRUE(users.world.RunUntil(
      [&] { return witness.ledger().state().nodes[victim.id].stored_bytes == 0; }, 1s));
}

// Idle links would need half a second. The verdict comes early in the second put.
TEST(RepairPace, ItWaitsForABurstOfPutsButNotForAModelThatNeverPauses) {
  Plan plan = PlanFor(5, 0);
  plan.streams.clear();
  plan.policy = {
      .data = 2, .parity = 1, .min_fragment_bytes = 32 * kKiB, .max_fragment_bytes = 32 * kKiB};
  plan.arena_bytes = 64 * kMiB;
  plan.link = {.bytes_per_s = 8 * kMiB, .port_bytes = 4 * kMiB};
  Users users(1, plan);
  users.world.network().SetLink("rank", {.bytes_per_s = 64 * kMiB, .port_bytes = 4 * kMiB});
  User user = users.Connect("rank");
  const User::WriterPtr writer = user.OpenWriter("s");
  Bytes bytes(24 * kMiB);
  for (std::size_t at = 0; at < bytes.size(); at += sizeof(std::uint64_t)) {
    const std::uint64_t noise = users.world.rng().Next();
    std::memcpy(&bytes[at], &noise, sizeof noise);
  }
  Step step = 0;
  const auto put = [&](std::uint64_t size) {
    const Declaration declaration{.arrays = {{"a", DType::kUint8, {size}}},
                                  .consumers = {{"g", 1}}};
    const client::PutCall call{step++,
                               client::Schema::Of(declaration).value(),
                               {{"a", {{0}, {size}}, DType::kUint8, bytes.data()}}};
    test::Must(user.Wait(user.Start(User::kPatience, &client::Session::Put, writer, call)));
  };
  put(bytes.size());

  auto& machines = users.cluster.machines();
  const NodeId gateway = user.Gateway().id;
  const NodeId victim = gateway == 4 ? 3 : 4;
  const core::State& state = machines[gateway].node->ledger().state();
  users.cluster.Kill(machines[victim]);
  const std::uint64_t lost = state.nodes[victim].stored_bytes;
  users.world.RunFor(4700ms);
  ASSERT_FALSE(state.nodes[victim].dead);
  put(18 * kMiB);
  ASSERT_TRUE(state.nodes[victim].dead);
  EXPECT_GT(state.nodes[victim].stored_bytes, lost / 2);
  put(24 * kMiB);
  put(24 * kMiB);
  EXPECT_EQ(state.nodes[victim].stored_bytes, 0);
}

}  // namespace
}  // namespace sluice::sim
