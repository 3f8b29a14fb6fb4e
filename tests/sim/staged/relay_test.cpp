// What goes up the tree: how many nodes each one hears from, and what the loss of a relay costs.
#include "sim/operator.h"
#include "sim/staged/rig.h"

namespace sluice::sim {
namespace {

constexpr NodeId kRelayNodes = 48;
constexpr NodeId kNodesPerHost = 2;
constexpr std::size_t kFanOut = 3;
constexpr NodeId kTopRelay = kRelayNodes - 1;  // Over half of the cluster is below it.

Plan LargePlan() {
  Plan plan = PlanFor(kRelayNodes, 1000);
  plan.nodes_per_host = kNodesPerHost;
  plan.tree.fan_out = kFanOut;
  plan.streams.front().declaration.participants = 8;
  plan.streams.front().declaration.fill_timeout = 1s;
  return plan;
}

class Relays : public testing::Test {
 protected:
  explicit Relays(std::uint64_t seed = 1) : rig_(LargePlan(), seed) {}

  void SetUp() override {
    ASSERT_TRUE(rig_.Await([&] { return rig_.StepsRead() >= 3; }, 10s));
  }

  Machine& At(NodeId node) { return rig_.cluster.machines()[node]; }
  const core::State& Ledger() { return rig_.Leader().node->ledger().state(); }

  // The longest that the reader waited for a step, in that time.
  Duration LongestWaitIn(Duration period) {
    Duration longest{};
    for (const Instant end = rig_.world.Now() + period; rig_.world.Now() < end;) {
      const Instant began = rig_.world.Now();
      EXPECT_TRUE(rig_.Await([&, read = rig_.StepsRead()] { return rig_.StepsRead() > read; }, 5s));
      longest = std::max(longest, rig_.world.Now() - began);
    }
    return longest;
  }

  // By receiver and then sender, the control messages between nodes while `action` runs.
  std::vector<std::vector<std::uint64_t>> MessagesDuring(const std::function<void()>& action) {
    const auto so_far = [this](NodeId to, NodeId from) {
      return rig_.world.network().Messages(At(from).address, At(to).address, kControlPort);
    };
    std::vector messages(kRelayNodes, std::vector<std::uint64_t>(kRelayNodes));
    for (NodeId to = 0; to < kRelayNodes; ++to) {
      for (NodeId from = 0; from < kRelayNodes; ++from) messages[to][from] = so_far(to, from);
    }
    action();
    for (NodeId to = 0; to < kRelayNodes; ++to) {
      for (NodeId from = 0; from < kRelayNodes; ++from) {
        messages[to][from] = so_far(to, from) - messages[to][from];
      }
    }
    return messages;
  }

  void Run(Script script) {
    bool ended = false;
    script.Start([&ended](Ended) { ended = true; });
    EXPECT_TRUE(rig_.Await([&] { return ended; }, 2s)) << operator_.awaiting();
  }

  void ExpectNoDeathsBut(NodeId excused) {
    for (const NodeStatus& node : rig_.Leader().node->View().nodes) {
      if (node.id == excused) continue;
      EXPECT_EQ(node.times_declared_dead, 0) << node.id;
    }
  }

  Rig rig_;
  Operator operator_{rig_.stage, rig_.world.Spawn("operator").loop()};
};

TEST_F(Relays, NoNodeHearsFromMoreThanAFewEvenInASurvey) {
  // The leader's are the most: those below it, four voters, and the node that surveys.
  constexpr std::size_t kMostSenders = kFanOut + 5;
  ASSERT_TRUE(rig_.Run(7s));  // The links that served the founding close.
  const auto messages = MessagesDuring([this] {
    Run(operator_.AwaitProtection());
    LongestWaitIn(2s);
  });
  for (NodeId node = 0; node < kRelayNodes; ++node) {
    EXPECT_GE(std::ranges::count(messages[node], 0), kRelayNodes - kMostSenders) << node;
  }
}

TEST_F(Relays, MergeWhatTheyPassOn) {
  const auto messages = MessagesDuring([this] {
    for (const auto& rank : rig_.workload.ranks()) rank->Kill();
    EXPECT_TRUE(rig_.Run(2s));
  });
  // One a tick and a few link checks, for over 500 heartbeats.
  EXPECT_LE(messages[rig_.Leader().id][kTopRelay], 120);
}

TEST_F(Relays, ACrashedOneIsGoneAroundAtOnce) {
  rig_.cluster.Kill(At(kTopRelay));
  EXPECT_LT(LongestWaitIn(6s), 300ms);
  EXPECT_TRUE(Ledger().nodes[kTopRelay].dead);
  ExpectNoDeathsBut(kTopRelay);
}

TEST_F(Relays, APausedOneIsGoneAroundSoon) {
  At(kTopRelay).process->Pause();
  EXPECT_LT(LongestWaitIn(6s), 1s);
  ExpectNoDeathsBut(kTopRelay);
}

// It still passes pulses down, so only the leader can tell that anything is wrong.
// Where the detours lead is a matter of chance, hence several seeds.
class RelaysBySeed : public Relays, public testing::WithParamInterface<int> {
 protected:
  RelaysBySeed() : Relays(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(Seeds, RelaysBySeed, testing::Range(1, 7));

TEST_P(RelaysBySeed, OneThatCannotBeHeardTakesNoOtherNodeWithIt) {
  rig_.world.network().Cut(At(kTopRelay).address, rig_.Leader().address);
  EXPECT_LT(LongestWaitIn(6s), 2s);
  ExpectNoDeathsBut(kTopRelay);
}

}  // namespace
}  // namespace sluice::sim
