// A node that cannot keep its fragments is repaired around, though it runs.
#include "core/steps/moves.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

constexpr NodeId kSick = 4;

class BadDeviceTest : public Backlog {
 protected:
  void Fail(NodeId node) {
    machine(node).disk.flash.faults() = {.read_failure_percent = 100, .write_failure_percent = 100};
  }
  FakeLoop& FlashLoop(NodeId node) { return *machine(node).loops[3]; }
  // Once the fault has been noticed.
  bool BecomesProtected() {
    world().RunFor(30s);
    return user().GetStatus().is_protected;
  }
  // That is what protected means.
  void ExpectToOutlastTheLossOf(NodeId node) {
    cluster().Kill(machine(node));
    for (Step step = 0; step < kBacklog; ++step) EXPECT_TRUE(Ok(Read(step))) << "step " << step;
  }
  std::uint64_t StatedOnFlash(NodeId node) {
    std::uint64_t bytes = 0;
    for (const auto& [generation, staged] : StateOf(0).steps) bytes += core::OnFlash(staged, node);
    return bytes;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, BadDeviceTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(BadDeviceTest, OneThatFailsIsRepairedAround) {
  StartWithBacklog(5);
  Fail(kSick);
  ASSERT_TRUE(BecomesProtected());
  EXPECT_EQ(StatedOnFlash(kSick), 0);
  ExpectToOutlastTheLossOf(0);
}

TEST_P(BadDeviceTest, OneThatHangsIsRepairedAround) {
  const Steps evicted = StartWithBacklog(5);
  FlashLoop(kSick).Pause();
  EXPECT_TRUE(Ok(Read(*evicted.begin())));
  ASSERT_TRUE(BecomesProtected());
  EXPECT_EQ(StatedOnFlash(kSick), 0);
  ExpectToOutlastTheLossOf(0);
}

TEST_P(BadDeviceTest, OneThatHangsCanBeDrained) {
  const Steps evicted = StartWithBacklog(5);
  FlashLoop(kSick).Pause();
  Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, kSick, true)));
  ASSERT_TRUE(world().RunUntil([&] { return machine(kSick).gone; }, 60s));
  world().RunFor(5s);
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(BadDeviceTest, ANodeThatReturnsWithoutFlashIsRepairedAround) {
  StartWithBacklog(5);
  cluster().Kill(machine(kSick));
  machine(kSick).flash_bytes = 0;
  cluster().Start(machine(kSick));
  ASSERT_TRUE(BecomesProtected());
  ExpectToOutlastTheLossOf(0);
}

TEST_P(BadDeviceTest, ANodeThatReturnsWithLittleMemoryAndNoFlashIsRepairedAround) {
  Start(5);
  for (Step step = 0; step < 2; ++step) Must(Put(step));
  CutPower({kSick});
  machine(kSick).flash_bytes = 0;
  machine(kSick).disk.arena.resize(64 * kKiB);
  cluster().Start(machine(kSick));
  ASSERT_TRUE(BecomesProtected());
  cluster().Kill(machine(0));
  for (Step step = 0; step < 2; ++step) EXPECT_TRUE(Ok(Read(step)));
}

TEST_P(BadDeviceTest, OneThatIsFullAndLosesFilesHandsOverOnlyToFlash) {
  const Steps evicted = StartWithBacklog(5);
  cluster().Kill(machine(kSick));
  FakeDirectory& flash = machine(kSick).disk.flash;
  std::erase_if(flash.files(),
                [kept = 0](const auto& /*file*/) mutable { return ++kept % 4 != 0; });
  flash.faults().capacity_bytes = 0;
  cluster().Start(machine(kSick));
  ASSERT_TRUE(BecomesProtected());
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(BadDeviceTest, WhereNoOtherNodeCouldHelpItsOwnMemoryDoes) {
  const Steps evicted = StartWithBacklog(3);
  for (Step step = 0; step < kBacklog; ++step) {
    if (step != *evicted.rbegin()) user().Release(Must(Open(step)));
  }
  Fail(2);
  ASSERT_TRUE(BecomesProtected());
  EXPECT_EQ(StatedOnFlash(2), 0);
  machine(2).disk.flash.faults() = {};
  ASSERT_TRUE(BecomesProtected());
  EXPECT_EQ(StatedOnFlash(2), StateOf(0).nodes[2].stored_bytes);
}

TEST_P(BadDeviceTest, OneThatReturnsTakesBackWhatNoOtherFlashHas) {
  for (const bool hangs : {true, false}) {
    const Steps evicted = StartWithBacklog(5);
    for (const char* host : {"late5", "late6"}) cluster().Start(cluster().Add(host));
    world().RunFor(5s);
    for (const NodeId node : All()) machine(node).disk.flash.faults().capacity_bytes = 0;
    for (const NodeId node : {4, 3}) {
      hangs ? FlashLoop(node).Pause() : Fail(node);
      world().RunFor(30s);
      EXPECT_EQ(StatedOnFlash(node), 0);
      FlashLoop(node).Resume();
      machine(node).disk.flash.faults() = {.capacity_bytes = 0};
      world().RunFor(hangs ? 10s : 15s);  // Unreadable copies wait for the next check.
    }
    Reboot(All());
    ExpectKept(evicted);
  }
}

}  // namespace
}  // namespace sluice::sim
