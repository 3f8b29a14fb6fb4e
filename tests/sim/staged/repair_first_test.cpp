// Repair goes on wherever there is room for it.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class RepairFirstTest : public Backlog {
 protected:
  bool IsEmptiedWithin(NodeId node, Duration limit) {
    return world().RunUntil([&] { return StateOf(0).nodes[node].stored_bytes == 0; }, limit);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, RepairFirstTest, testing::Range<std::uint64_t>(1, 4));

// One step is being read, the next has left memory, and a third waits for room.
TEST_P(RepairFirstTest, ANodeWithNoFlashAdoptsWhatWasEvictedThoughAStepWaits) {
  Start(4);
  cluster().Kill(machine(2));
  machine(2).flash_bytes = 0;
  cluster().Start(machine(2));
  world().RunFor(5s);
  values_ = 160'000;
  for (const Step step : {0, 1}) Must(Put(step));
  const User::StepPtr open = Must(Open(0));
  values_ = 240'000;
  ASSERT_TRUE(FailsWith(Put(2, 5s), Code::kBackpressure));
  ASSERT_TRUE(StateOf(0).FindLive(*StateOf(0).FindStream("s"), 1)->evicted());

  cluster().Kill(machine(1));
  EXPECT_TRUE(IsEmptiedWithin(1, 100s));
}

// The reserve just holds what a node had, and two of the four that are left can take each fragment.
TEST_P(RepairFirstTest, FullNodesMakeWayForWhatOnlyTheyCanAdopt) {
  data_fragments_ = 2;
  flash_bytes_ = 0;
  Start(5);
  values_ = 2 * kBlockBytes / sizeof(std::uint32_t);
  Step steps = 0;
  while (Put(steps, 2s)) ++steps;
  ASSERT_GT(StateOf(0).nodes[1].memory_used(), StateOf(0).nodes[1].info.memory_bytes / 4 * 3);

  cluster().Kill(machine(1));
  ASSERT_TRUE(IsEmptiedWithin(1, 60s));
  world().RunFor(5s);
  EXPECT_TRUE(user().GetStatus().is_protected);
  cluster().Kill(machine(2));
  for (Step step = 0; step < steps; ++step) ASSERT_TRUE(Ok(Read(step))) << "step " << step;
}

}  // namespace
}  // namespace sluice::sim
