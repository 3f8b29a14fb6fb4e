// Links that are slow, or are cut between only some of the nodes.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class PoorLinksTest : public Backlog {
 protected:
  NodeId Leader() {
    const ClusterStatus status = user().GetStatus();
    return std::ranges::find(status.nodes, true, &NodeStatus::leader)->id;
  }
  Nodes NonVoters() {
    Nodes nodes = All();
    for (const NodeId voter : Voters()) std::erase(nodes, voter);
    return nodes;
  }
  void Cut(NodeId node, const Nodes& others) {
    for (const NodeId other : others) {
      world().network().Cut(machine(node).address, machine(other).address);
      world().network().Cut(machine(other).address, machine(node).address);
    }
  }
  // Of the leader, over that time.
  int CountChanges(Duration span) {
    int changes = 0;
    std::optional<NodeId> leader;
    const auto count = [&] {
      for (const Machine& one : cluster().machines()) {
        if (one.node && one.node->Leading() && std::exchange(leader, one.id) != one.id) ++changes;
      }
      return false;
    };
    std::ignore = world().RunUntil(count, span);
    return changes - 1;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, PoorLinksTest, testing::Range<std::uint64_t>(1, 4));
// In these, a slow put once had only full and suspect nodes left for a fragment.
INSTANTIATE_TEST_SUITE_P(Starved, PoorLinksTest, testing::Values(506, 515, 561));

TEST_P(PoorLinksTest, ALeaderThatReachesOnlyTheVotersHandsOver) {
  Start(10);
  const Nodes cut = NonVoters();
  const NodeId witness = Voters().back();
  Cut(Leader(), cut);
  world().RunFor(30s);
  for (const NodeId node : cut) EXPECT_EQ(StateOf(witness).nodes[node].times_declared_dead, 0);
  values_ *= 5;  // More than the voters alone could hold.
  EXPECT_TRUE(Ok(Put(0)));
}

TEST_P(PoorLinksTest, ALeaderStaysWhenTheSilentNodesAreSilentToAll) {
  Start(10);
  for (const NodeId node : NonVoters()) world().network().Isolate(machine(node).address);
  EXPECT_EQ(CountChanges(30s), 0);
}

TEST_P(PoorLinksTest, TheLeadComesToRestWhenEveryVoterIsCutFromSome) {
  Start(15);
  const Nodes voters = Voters();
  const Nodes others = NonVoters();
  for (std::size_t at = 0; at < voters.size(); ++at) {
    Cut(voters[at], {others[2 * at], others[2 * at + 1]});
  }
  EXPECT_LE(CountChanges(55s), 5);
}

TEST_P(PoorLinksTest, ASlowPutIsNotFencedByANodeThatFillsUpDuringIt) {
  Start(4);
  CutPower({3});
  machine(3).disk.arena.resize(32 * kKiB);
  PowerUp();
  world().RunFor(5s);
  Link slow = users_->plan.link;
  slow.bytes_per_s = 32 * kKiB;
  world().network().SetLink("user", slow);
  const Instant began = world().Now();
  EXPECT_TRUE(Ok(Put(0, 2 * User::kPatience - 1s)));
  EXPECT_GT(world().Now() - began, 10s);
}

}  // namespace
}  // namespace sluice::sim
