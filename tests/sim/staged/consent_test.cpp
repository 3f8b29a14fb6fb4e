// An operator's consent covers the loss that was at stake when it was given, whatever follows.
#include "sim/staged/mislaid.h"

namespace sluice::sim {
namespace {

class ConsentTest : public Mislaid {
 protected:
  Call<void> StartAccepting(Timeout timeout = User::kPatience) {
    return user().Start(timeout, &client::Session::AcceptLoss);
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, ConsentTest, testing::Range<std::uint64_t>(1, 25));

TEST_P(ConsentTest, ToTheStepsInMemoryCostsNoneOnFlashWhateverFailsNext) {
  const Steps evicted = StartWithBacklogOnDisk(5);
  RebootSwapping({}, {0, 1, 2, 3});
  ASSERT_THAT(user().GetStatus().awaiting, testing::HasSubstr("gives up the steps in memory"));
  const Call<void> accepting = StartAccepting();
  Rng& rng = world().rng();
  world().RunFor(rng.Between(1s, 4s));
  const auto victim = static_cast<NodeId>(rng.Below(4));
  if (rng.Percent(40)) {
    machine(victim).process->Pause();
    world().RunFor(rng.Between(2s, 10s));
    machine(victim).process->Resume();
  } else {
    RestartSwapping(victim);
    RestartSwapping(victim);
  }
  std::ignore = user().Wait(accepting);
  PowerUp();
  world().RunFor(15s);
  ExpectKept(evicted);
}

TEST_P(ConsentTest, WhileHalfOfTheNodesAreDownCostsNothingAsTheyReturn) {
  StartWithBacklogOnDisk(3);
  for (const NodeId node : {1, 2}) cluster().Kill(machine(node));
  world().RunFor(10s);
  const Call<void> accepting = StartAccepting();
  for (const NodeId node : {1, 2}) {
    world().RunFor(world().rng().Between(3s, 10s));
    PowerUp({node});
  }
  std::ignore = user().Wait(accepting);
  for (Step step = 0; step < kBacklog; ++step) EXPECT_TRUE(Ok(Read(step))) << step;
}

// status_misses_returned_coordinator
TEST_P(ConsentTest, RestsOnAStatusThatHearsRunningNodesWhichAreListedAsDead) {
  StartWithBacklogOnDisk(5);
  CutPower({0});
  world().RunFor(30s);
  RebootSwapping({3, 4});
  for (int asked = 0; asked < 20; ++asked) {
    User asker(world(), cluster(), fmt::format("asker-{}", asked));
    machine(0).process->Pause();
    const auto asking = asker.Start(5s, &client::Session::GetStatus);
    world().RunFor(20ms);
    machine(0).process->Resume();
    const ClusterStatus status = Must(asker.Wait(asking));
    // A node in the wrong folder knows of none.
    ASSERT_TRUE(!status.has_quorum && (status.nodes.empty() || status.nodes[0].up)) << asked;
  }
}

TEST_P(ConsentTest, ThatBeganBeforeAnyLossWasNamedIsRefused) {
  const Steps evicted = StartWithBacklog(5);
  CutPower(All());
  const std::array disks{std::exchange(machine(1).disk, cluster().BlankDisk()),
                         std::exchange(machine(2).disk, cluster().BlankDisk())};
  PowerUp({0, 1, 2});
  world().RunFor(10s);
  ASSERT_EQ(user().GetStatus().loss_at_stake, LossAtStake::kNothing);
  const auto consent = user().Start(User::kPatience, &client::Session::AcceptLoss);
  world().RunFor(2s);
  PowerUp({3, 4});
  EXPECT_TRUE(FailsWith(user().Wait(consent), Code::kConflict, "more is at stake"));

  CutPower({1, 2});
  for (const NodeId node : {1, 2}) machine(node).disk = disks.at(node - 1);
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(ConsentTest, InAdvanceCountsOnlyUnbrokenTime) {
  const Steps evicted = StartWithBacklogOnDisk(5);
  cluster().AcceptLossAfter(30s);
  RebootSwapping({3, 4});
  CutPower({3, 4});
  world().RunFor(world().rng().Between(5s, 60s));
  PowerUp();
  world().RunFor(20s);
  ExpectToWaitFor({3, 4});
  RebootSwapping({3, 4});
  ExpectKept(evicted);
}

}  // namespace
}  // namespace sluice::sim
