// A step is called durable, or kept on flash, only by its nodes' word that they have synced it.
#include "sim/staged/backlog.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

class DurableTest : public Backlog {
 protected:
  void FillFlash(NodeId node) {
    machine(node).disk.flash.faults().capacity_bytes = machine(node).disk.flash.UsedBytes();
  }
  void MendFlash(NodeId node) { machine(node).disk.flash.faults() = {}; }
  // A put sticks to some of the nodes. This is the last of those, which does not lead.
  NodeId StartAndFindHolder(std::uint32_t nodes) {
    Start(nodes);
    Must(Put(0));
    world().RunFor(100ms);
    return StateOf(0).steps.begin()->second.storage.shares.rbegin()->first;
  }
  void PutBacklog() {
    for (Step step = 1; step < kBacklog && Put(step, 10s); ++step) world().RunFor(100ms);
  }
  Steps DurableSteps() {
    Steps durable;
    for (const BufferStatus& step : user().GetStatus().buffers) {
      if (step.durable) durable.insert(step.step);
    }
    return durable;
  }
  // Of the step's fragments, on any node.
  bool AllOnFlash(const core::StagedStep& staged) {
    std::set<FragmentId> synced;
    for (const Machine& one : cluster().machines()) {
      for (const store::HeldFragment& held : one.node->store().Inventory(staged.generation)) {
        if (held.on_flash) synced.insert(held.id);
      }
    }
    for (const core::PlacementView placement : staged.contents.placements) {
      for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
        const FragmentId id{staged.generation, placement.put, index};
        if (placement.nodes[index] != kNoNode && !synced.contains(id)) return false;
      }
    }
    return true;
  }

  // No flash ever has node 7's fragments, and later that of nodes 4 to 6 is full too.
  void StartWithFullDevices() {
    data_fragments_ = 2;  // So that any of several nodes may adopt a fragment.
    Start(8);
    values_ = 4'000;  // Two stripes, so that a node has few fragments of a step.
    FillFlash(7);
    for (Step step = 0; step < 400 && Put(step, 10s); ++step) world().RunFor(20ms);
    world().RunFor(2s);
    for (const NodeId node : {4, 5, 6}) FillFlash(node);
  }
  bool CallsAStepWholeWronglyWithin(Duration duration) {
    const auto wrong = [&](const core::StagedStep& staged) {
      return staged.flash.was_whole() && !AllOnFlash(staged);
    };
    for (; duration > 0s; duration -= 500ms) {
      world().RunFor(500ms);
      if (std::ranges::any_of(std::views::values(StateOf(0).steps), wrong)) return true;
    }
    return false;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, DurableTest, testing::Range<std::uint64_t>(1, 9));

TEST_P(DurableTest, AStepThatLeavesMemoryBesideAFullDeviceIsNotUntilThatHasWrittenIt) {
  const NodeId full = StartAndFindHolder(6);
  FillFlash(full);
  PutBacklog();
  Steps early;
  for (const core::StagedStep& staged : std::views::values(StateOf(0).steps)) {
    if (staged.evicted() && !AllOnFlash(staged)) early.insert(staged.step);
  }
  ASSERT_GE(early.size(), 2);
  for (const Step step : DurableSteps()) EXPECT_FALSE(early.contains(step)) << step;
  MendFlash(full);
  world().RunFor(10s);
  const Steps durable = DurableSteps();
  EXPECT_TRUE(std::ranges::includes(durable, early));
  CutPower(All());
  machine(GetParam() % 6).disk = cluster().BlankDisk();
  PowerUp();
  for (const Step step : durable) EXPECT_TRUE(Ok(Read(step))) << step;
}

TEST_P(DurableTest, AStepIsNotWhileANodeWritesALostCopyAgain) {
  const NodeId node = StartAndFindHolder(5);
  PutBacklog();
  world().RunFor(3s);
  const Steps durable = DurableSteps();
  ASSERT_GE(durable.size(), 4);
  cluster().Kill(machine(node));
  EXPECT_EQ(DurableSteps(), Steps());
  machine(node).disk.flash = cluster().BlankDisk().flash;
  cluster().Start(machine(node));
  for (int look = 0; look < 200; ++look, world().RunFor(20ms)) {
    for (const Step step : DurableSteps()) {
      const core::State& state = StateOf(0);
      ASSERT_TRUE(AllOnFlash(*state.FindLive(state.streams.at("s"), step))) << step;
    }
  }
  world().RunFor(5s);
  EXPECT_TRUE(std::ranges::includes(DurableSteps(), durable));
}

// A share's evicted bytes pass to whichever of its fragments moves last, which may be an adopted
// one that no flash has ever had.
TEST_P(DurableTest, AStepHasNotBeenOnFlashBecauseAnAdopterDiesToo) {
  StartWithFullDevices();
  for (const NodeId node : {7, 6}) {
    machine(node).process->Pause();
    ASSERT_FALSE(CallsAStepWholeWronglyWithin(10s));
  }
}

// They stay behind likewise, when another fragment is taken back.
TEST_P(DurableTest, AStepHasNotBeenOnFlashBecauseANodeTakesItsPartBack) {
  StartWithFullDevices();
  for (const NodeId node : {3, 7}) {
    machine(node).process->Pause();
    ASSERT_FALSE(CallsAStepWholeWronglyWithin(10s));
  }
  machine(3).process->Resume();
  ASSERT_FALSE(CallsAStepWholeWronglyWithin(10s));
}

}  // namespace
}  // namespace sluice::sim
