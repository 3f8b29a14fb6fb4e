// What becomes of the votes and the log while nodes are paused.
#include <gtest/gtest.h>

#include "consensus/messages.h"
#include "unit/consensus/group.h"

namespace sluice::consensus {
namespace {

void PauseDomain(Group& group, NodeId domain, Duration span) {
  for (NodeId node = 0; node < group.size(); ++node) {
    if (group[node].domain == domain) group[node].paused_until = group.now() + span;
  }
}

std::size_t MostVotesInADomain(Group& group) {
  DomainCounts votes;
  std::size_t most = 0;
  for (const NodeId node : group.Voters()) most = std::max(most, ++votes[group[node].domain]);
  return most;
}

bool ADomainHasAMajority(Group& group) {
  return MostVotesInADomain(group) >= Majority(group.Voters().size());
}

TEST(Absence, OfOneDomainOfThreeGivesNoOtherAMajority) {
  for (const auto& [nodes, voters] : {std::pair(9, 5), {4, 3}}) {
    for (NodeId paused = 0; paused < 3; ++paused) {
      Group group(nodes, paused, 3);
      group.Found();
      ASSERT_TRUE(group.Settle(voters));
      PauseDomain(group, paused, 6s);
      EXPECT_FALSE(group.RunUntil([&] { return ADomainHasAMajority(group); }, 8s))
          << nodes << " nodes, domain " << paused;
      EXPECT_TRUE(group.Settle(voters));
    }
  }
}

TEST(Absence, OfOneDomainLeavesFiveVotersWhenAnotherRestarts) {
  Group group(6, 0, 3);
  group.Found();
  ASSERT_TRUE(group.Settle(5));
  PauseDomain(group, 2, 1h);
  group.Run(3s);
  group.Restart(4);
  EXPECT_FALSE(group.RunUntil([&] { return ADomainHasAMajority(group); }, 3s));
  EXPECT_EQ(group.Voters(), (std::vector<NodeId>{0, 1, 2, 3, 4}));
}

TEST(Absence, OfOneDomainOfFiveGivesNoTwoAMajorityIfTwoMayBeLost) {
  Group group(10, 0, 5);
  group.losses = 2;
  group.Found();
  ASSERT_TRUE(group.Settle(5));
  PauseDomain(group, 4, 6s);
  EXPECT_FALSE(group.RunUntil([&] { return MostVotesInADomain(group) > 1; }, 8s));
}

TEST(Absence, OfOneVoterOfFiveLeavesFourThatOutlastAKillAndAReboot) {
  Group group(5, 0);
  group.Found();
  ASSERT_TRUE(group.Settle(5));
  group.Kill(4);
  ASSERT_TRUE(group.Settle(4));
  group.Restart(2);
  group.Kill(3);
  group[3].disk = sim::FakeDirectory();
  group.Restart(3);
  EXPECT_TRUE(group.RunUntilCommit(10s));
  group.Restart(4);
  EXPECT_TRUE(group.Settle(5));
}

TEST(Absence, OfADomainWithTwoVotersLeavesTheThreeOthers) {
  Group group(5, 0, 4);
  group.Found();
  ASSERT_TRUE(group.Settle(5));
  PauseDomain(group, 0, 1h);
  const auto shrunk = [&] { return group.Voters() == std::vector<NodeId>{1, 2, 3}; };
  EXPECT_TRUE(group.RunUntil(shrunk, 10s));
}

TEST(Absence, OfTwoDomainsOfFiveLeavesFourVotersIfTwoMayBeLost) {
  Group group(5, 0);
  group.losses = 2;
  group.Found();
  ASSERT_TRUE(group.Settle(5));
  for (const NodeId domain : {3, 4}) PauseDomain(group, domain, 1h);
  EXPECT_FALSE(group.RunUntil([&] { return group.Voters().size() < 4; }, 10s));
}

TEST(Absence, OfAVoterThroughCompactionsDoesNotKeepItFromTheLog) {
  for (Duration pause = 300ms; pause <= 2s; pause += 170ms) {
    Group group(3, 0);
    group.load = {.propose_percent = 50, .entry_bytes = 16 * kKiB, .feed = false};
    group.Found();
    ASSERT_TRUE(group.Settle(3));
    group.network.cuts = {{0, 1}, {1, 0}};
    group.Run(pause);
    group.network.cuts = {};
    group.Run(1500ms);
    group.Kill(2);
    EXPECT_TRUE(group.RunUntilCommit(2s)) << "after " << pause / 1ms << " ms";
  }
}

TEST(Absence, OfAVoterThatAlsoMissesItsSnapshotDoesNotKeepItFromTheLog) {
  Group group(3, 0);
  group.load = {.propose_percent = 50, .entry_bytes = 16 * kKiB, .feed = false};
  group.Found();
  ASSERT_TRUE(group.Settle(3));
  // It misses entries that are then compacted, and also the snapshot that should replace them.
  bool dropped = false;
  group.on_send = [&](NodeId from, NodeId to, const Bytes& message) {
    const Message head = Parse(from, message).value().head;
    const auto* raft = std::get_if<RaftMessage>(&head);
    if (raft != nullptr && to == 1 && std::holds_alternative<Snapshot>(raft->body)) {
      group.network.cuts = {{0, 1}};
      dropped = true;
    }
  };
  group.network.cuts = {{0, 1}};
  group.Run(280ms);
  group.network.cuts = {};
  ASSERT_TRUE(group.RunUntil([&] { return dropped; }, 1s));
  group.on_send = nullptr;
  group.Run(280ms);
  group.network.cuts = {};
  group.Run(1500ms);
  group.Kill(2);
  group.Run(10ms);
  EXPECT_TRUE(group.RunUntilCommit(2s));
}

TEST(Absence, OfEntriesFromItsLogShowsInAVoterThatIsFedByOthers) {
  Group group(3, 0);
  group.Found();
  ASSERT_TRUE(group.Settle(3));
  EXPECT_TRUE(group[1].member->KeepsUp());
  group.network.cuts = {{0, 1}};
  EXPECT_TRUE(group.RunUntil([&] { return !group[1].member->KeepsUp(); }, 2s));
  group.network.cuts = {};
  EXPECT_TRUE(group.RunUntil([&] { return group[1].member->KeepsUp(); }, 2s));
}

}  // namespace
}  // namespace sluice::consensus
