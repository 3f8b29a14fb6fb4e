// The feed tree, in a cluster that is large enough to have three levels of it.
#include "sim/staged/rig.h"

namespace sluice::sim {
namespace {

constexpr NodeId kNodes = 60;
// The leader has 6 and may be an inner node too. A stampede would bring it nearly all 60.
constexpr std::size_t kMostSubscribers = 24;

// The parameter is the seed.
class LargeFeed : public testing::TestWithParam<int> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig_.Await([&] { return rig_.StepsRead() >= 5; }, 10s));
    for (int second = 0; second < 2; ++second) calm_bytes_ = std::max(calm_bytes_, BusiestSecond());
  }

  // Runs for a second, and returns the most that any node sent in it.
  std::uint64_t BusiestSecond() {
    const auto sent = [&](NodeId node) { return rig_.world.network().SentBytes(At(node).address); };
    std::vector<std::uint64_t> before;
    for (NodeId node = 0; node < kNodes; ++node) before.push_back(sent(node));
    for (int look = 0; look < 50; ++look) {
      EXPECT_TRUE(rig_.Run(20ms));
      for (const Machine& machine : rig_.cluster.machines()) {
        if (machine.node) subscribers_ = std::max(subscribers_, machine.node->Subscribers());
      }
    }
    std::uint64_t most = 0;
    for (NodeId node = 0; node < kNodes; ++node) most = std::max(most, sent(node) - before[node]);
    return most;
  }

  void Watch(int seconds) {
    for (; seconds > 0; --seconds) bytes_ = std::max(bytes_, BusiestSecond());
  }

  // Steps flow, every replica follows, only the killed were declared dead, and none was swamped.
  void ExpectRecovery() {
    const Step read = rig_.StepsRead();
    const LogIndex index = rig_.Leader().node->ledger().state().index;
    Watch(1);
    EXPECT_GT(rig_.StepsRead(), read);
    for (const Machine& machine : rig_.cluster.machines()) {
      EXPECT_EQ(rig_.Leader().node->ledger().state().nodes[machine.id].dead, !machine.node)
          << machine.address;
      if (!machine.node) continue;
      EXPECT_GT(machine.node->ledger().state().index, index) << machine.address;
    }
    EXPECT_LE(subscribers_, kMostSubscribers);
    EXPECT_LE(bytes_, 4 * calm_bytes_);
  }

  Machine& At(NodeId node) { return rig_.cluster.machines()[node]; }
  Machine& BusiestInnerNode() {
    return *std::ranges::max_element(rig_.cluster.machines(), {}, [](const Machine& machine) {
      return machine.node && !machine.node->Leading() ? machine.node->Subscribers() : 0;
    });
  }
  void PauseLeader(Duration duration) {
    Process& process = *rig_.Leader().process;
    process.Pause();
    rig_.world.After(duration, [&process] { process.Resume(); });
  }

  Rig rig_{PlanFor(kNodes, 1000), static_cast<std::uint64_t>(GetParam())};

 private:
  std::uint64_t calm_bytes_ = 0;
  std::uint64_t bytes_ = 0;
  std::size_t subscribers_ = 0;
};
INSTANTIATE_TEST_SUITE_P(Seeds, LargeFeed, testing::Range(0, 2));

TEST_P(LargeFeed, OutlastsPausesOfTheLeader) {
  for (const Duration pause : {350ms, 350ms, 2000ms}) {
    PauseLeader(pause);
    Watch(3);
  }
  ExpectRecovery();
}

// Stripes have one parity, so reading may have to wait until all but one of them are back.
TEST_P(LargeFeed, RoutesAroundInnerNodesThatDieWhileTheLeaderIsPaused) {
  std::vector<Machine*> killed;
  while (killed.size() < 6) rig_.cluster.Kill(*killed.emplace_back(&BusiestInnerNode()));
  PauseLeader(2s);
  Watch(8);
  const LogIndex index = rig_.Leader().node->ledger().state().index;
  Watch(1);
  for (const Machine& machine : rig_.cluster.machines()) {
    if (!machine.node) continue;
    EXPECT_GE(machine.node->ledger().state().index, index) << machine.address;
    EXPECT_TRUE(machine.node->View().has_quorum) << machine.address;
  }
  killed.pop_back();
  for (Machine* machine : killed) rig_.cluster.Start(*machine);
  Watch(4);
  ExpectRecovery();
}

}  // namespace
}  // namespace sluice::sim
