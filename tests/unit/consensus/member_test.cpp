// Times here are simulated, and so the same on every machine.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "unit/consensus/group.h"

namespace sluice::consensus {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// The parameter is the seed.
class MemberTest : public testing::TestWithParam<int> {
 protected:
  Group& Create(std::size_t nodes, std::size_t domains = kMaxNodes) {
    group_ = std::make_unique<Group>(nodes, GetParam(), domains);
    return *group_;
  }
  Group& Start(std::size_t nodes, std::size_t domains = kMaxNodes) {
    Group& group = Create(nodes, domains);
    group.Found();
    EXPECT_TRUE(group.Settle(nodes < 5 ? std::min(nodes, domains) : 5));
    group.Run(200ms);
    return group;
  }
  NodeId Follower() { return group_->Voters()[group_->Voters()[0] == group_->Leader() ? 1 : 0]; }
  void TearDown() override { EXPECT_EQ(group_ ? group_->violation() : "", ""); }

 private:
  std::unique_ptr<Group> group_;
};
INSTANTIATE_TEST_SUITE_P(Seeds, MemberTest, testing::Range(0, 3));

TEST_P(MemberTest, FoundingWaitsForNoTimeout) {
  Group& group = Create(5);
  group.Found();
  EXPECT_TRUE(group.RunUntilCommit(100ms));
}

TEST_P(MemberTest, FoundingOutlivesItsFounder) {
  Group& group = Create(5);
  group.network.cuts = {{0, 2}, {0, 3}, {0, 4}};
  group.Found();
  group.Kill(0);
  EXPECT_TRUE(group.RunUntilCommit(2s));
}

TEST_P(MemberTest, FoundingThatReachedNobodySurvivesRestarts) {
  Group& group = Create(5);
  group.Found();
  group.RestartAll();
  EXPECT_TRUE(group.Settle(5, 1s));
}

TEST_P(MemberTest, CommitsInOneRoundTripAfterIdlingOnAJitteryNetwork) {
  Group& group = Start(5);
  group.network.jitter = 30ms;
  group.load.propose_percent = 0;
  group.Run(3s);
  group.network.jitter = 0ms;
  group.Run(200ms);
  group.load.propose_percent = 100;
  EXPECT_EQ(group.RunUntilCommit(1s), 3ms);  // A step to propose, and a step each way.
}

TEST_P(MemberTest, ReplacesACrashedLeader) {
  Group& group = Start(5);
  group.Kill(group.Leader());
  EXPECT_TRUE(group.RunUntilCommit(700ms));
}

TEST_P(MemberTest, APausedFollowerOrAStalledMachineCausesNoElection) {
  Group& group = Start(5);
  const std::uint64_t term = group[group.Leader()].member->term();
  group[Follower()].paused_until = group.now() + 1s;
  group.Run(2s);
  for (NodeId node = 0; node < 5; ++node) group[node].paused_until = group.now() + 5s;
  group.Run(6s);
  ASSERT_TRUE(group.Settle(5));
  EXPECT_EQ(group[group.Leader()].member->term(), term);
}

TEST_P(MemberTest, SettlesWithRoundTripsOfOverHalfASecond) {
  Group& group = Start(7);
  group.network = {.delay = 250ms, .jitter = 100ms};
  group.Kill(group.Leader());
  ASSERT_TRUE(group.Settle(5, 20s));
  const std::uint64_t term = group[group.Leader()].member->term();
  group.Run(20s);
  ASSERT_TRUE(group.Settle(5));
  EXPECT_EQ(group[group.Leader()].member->term(), term);
  group.RestartAll();
  EXPECT_TRUE(group.Settle(5, 20s));
}

TEST_P(MemberTest, ARestartedVoterRejoinsInANewSeat) {
  for (const std::size_t nodes : {3, 5}) {
    Group& group = Start(nodes);
    const NodeId node = Follower();
    const Seat before = group[node].member->seat();
    group[node].disk = sim::FakeDirectory();
    group.Restart(node);
    EXPECT_TRUE(group.Settle(nodes, 700ms));
    EXPECT_NE(group[node].member->seat(), before);
    EXPECT_EQ(group.violation(), "");
  }
}

TEST_P(MemberTest, RefoundsAfterEveryProcessIsKilled) {
  Group& group = Start(7);
  const std::uint64_t term = group[group.Leader()].member->term();
  group.RestartAll();
  ASSERT_TRUE(group.Settle(5, 300ms));
  EXPECT_GT(group[group.Leader()].member->term(), term);
}

TEST_P(MemberTest, RefoundingAwaitsFourLogsOfFive) {
  Group& group = Start(5);
  group.RestartAll();
  group.Kill(3);
  group[4].disk = sim::FakeDirectory();
  group.Restart(4);
  EXPECT_FALSE(group.RunUntilCommit(20s));
  EXPECT_THAT(group[0].member->Awaiting(), HasSubstr("start node 3 again"));
  group.Restart(3);
  ASSERT_TRUE(group.Settle(5, 1s));
  EXPECT_EQ(group[0].member->Awaiting(), "");
}

TEST_P(MemberTest, RefoundingGoesOnWithoutAVoterThatCannotWrite) {
  Group& group = Start(5);
  group[group.Leader()].disk.faults().write_failure_percent = 100;
  group.RestartAll();
  EXPECT_TRUE(group.RunUntilCommit(2s));
}

TEST_P(MemberTest, RefoundsWithOneDiskOfThreeKnownToBeLost) {
  Group& group = Start(3);
  const NodeId lost = group.Leader();
  group.RestartAll();
  group.Kill(lost);
  EXPECT_FALSE(group.RunUntilCommit(10s));
  group[lost].disk = sim::FakeDirectory();
  group.Restart(lost);
  EXPECT_TRUE(group.Settle(3, 1s));
}

TEST_P(MemberTest, RefoundsWithTwoDisksOfFourKnownToBeLost) {
  Group& group = Start(4);
  const std::vector<NodeId> lost{group.Leader(), Follower()};
  for (const NodeId node : lost) {
    group.Kill(node);
    group[node].disk = sim::FakeDirectory();
  }
  group.Restart(lost[0]);
  EXPECT_FALSE(group.RunUntilCommit(10s));
  group.Restart(lost[1]);
  EXPECT_TRUE(group.Settle(4, 1s));
}

TEST_P(MemberTest, ALogOnceSeenToBeBehindNeverRefounds) {
  Group& group = Start(4, 3);
  ASSERT_THAT(group.Voters(), ElementsAre(0, 1, 2));
  const std::vector older{group[0].disk, group[1].disk};
  group[3].domain = 2;
  group[2].draining = true;
  group.Run(3s);
  ASSERT_THAT(group.Voters(), ElementsAre(0, 1, 3));
  for (NodeId node = 0; node < 2; ++node) group[node].disk = older[node];
  group.RestartAll();
  group.Kill(3);
  EXPECT_FALSE(group.RunUntilCommit(10s));
}

TEST_P(MemberTest, OldDisksYieldToTheMostAdvancedLog) {
  Group& group = Start(3);
  const std::vector older{group[0].disk, group[1].disk};
  group.Run(1s);
  group.load.feed = false;
  for (NodeId node = 0; node < 2; ++node) {
    group[node].disk = older[node];
    group.Restart(node);
  }
  EXPECT_TRUE(group.Settle(3));
}

TEST_P(MemberTest, NothingCommitsThatAMajorityCouldNotWrite) {
  Group& group = Start(3);
  for (NodeId node = 0; node < 3; ++node) {
    if (node != group.Leader()) group[node].disk.faults().write_failure_percent = 100;
  }
  EXPECT_FALSE(group.RunUntilCommit(5s));
  for (NodeId node = 0; node < 3; ++node) group[node].disk.faults() = {};
  EXPECT_TRUE(group.Settle(3));
}

TEST_P(MemberTest, ReplacesADeadVoterOrElseGivesUpItsSeat) {
  Group& group = Start(6);
  group.Kill(1);
  ASSERT_TRUE(group.Settle(5, 3s));
  group.Kill(2);
  group.Run(5s);
  EXPECT_THAT(group.Voters(), ElementsAre(0, 3, 4, 5));
  group.Restart(2);
  ASSERT_TRUE(group.Settle(5));
  EXPECT_THAT(group.Voters(), ElementsAre(0, 2, 3, 4, 5));
}

TEST_P(MemberTest, PassesOverAStandbyThatCannotWrite) {
  Group& group = Start(7);
  group[5].disk.faults().write_failure_percent = 100;
  group.Kill(1);
  ASSERT_TRUE(group.Settle(5));
  EXPECT_THAT(group.Voters(), ElementsAre(0, 2, 3, 4, 6));
}

TEST_P(MemberTest, ADrainingLeaderHandsOverAndLeaves) {
  Group& group = Start(5);
  const NodeId drained = group.Leader();
  group[drained].draining = true;
  for (const Instant end = group.now() + 1s; group.now() < end;) {
    ASSERT_TRUE(group.RunUntilCommit(200ms));
  }
  ASSERT_TRUE(group.Settle(4));
  EXPECT_THAT(group.Voters(), Not(Contains(drained)));
}

TEST_P(MemberTest, ARemovedVoterDisturbsNobodyAndCanReturn) {
  Group& group = Start(5);
  const NodeId node = Follower();
  const std::uint64_t term = group[group.Leader()].member->term();
  group[node].draining = true;
  group.Run(10s);
  EXPECT_THAT(group.Voters(), Not(Contains(node)));
  EXPECT_EQ(group[node].member->Awaiting(), "");
  group[node].draining = false;
  ASSERT_TRUE(group.Settle(5, 1s));
  EXPECT_EQ(group[group.Leader()].member->term(), term);
}

TEST_P(MemberTest, FormerVotersLogsCannotRefound) {
  Group& group = Start(10);
  for (NodeId node = 0; node < 5; ++node) group[node].draining = true;
  group.Run(5s);
  ASSERT_THAT(group.Voters(), ElementsAre(5, 6, 7, 8, 9));
  group.RestartAll();
  for (NodeId node = 5; node < 10; ++node) group.Kill(node);
  EXPECT_FALSE(group.RunUntilCommit(20s));
  group.RestartAll();
  EXPECT_TRUE(group.Settle(5, 1s));
}

TEST_P(MemberTest, SurvivesTheLossOfADomainAndSpreadsOutAgain) {
  Group& group = Start(9, 3);
  for (const NodeId node : {0, 3, 6}) group.Kill(node);
  const auto expect_spread = [&] {
    group.Run(3s);
    ASSERT_TRUE(group.RunUntilCommit(1s));
    std::array<int, 3> by_domain{};
    for (const NodeId node : group.Voters()) ++by_domain.at(node % 3);
    EXPECT_THAT(by_domain, testing::UnorderedElementsAre(1, 2, 2));
  };
  expect_spread();
  for (const NodeId node : {0, 3, 6}) group.Restart(node);
  expect_spread();
  EXPECT_TRUE(group.Settle(5));
}

// Unlike moves_test.cpp, this strikes between the changes of membership too, with hosts fed.
TEST_P(MemberTest, SurvivesCoveredDomainsLosingTheirLogsThroughoutAMoveWithinOne) {
  const std::map<std::size_t, std::vector<NodeId>> wiped{{3, {0, 3}}, {5, {0, 5, 3}}};
  for (const auto& [voters, nodes] : wiped) {
    for (Duration moment = 0ms; moment < 500ms; moment += 7ms) {
      Group& group = Start(voters + 1, voters);
      ASSERT_THAT(group.Voters(), Not(Contains(voters)));
      group[0].draining = true;
      group.Run(moment);
      for (const NodeId node : nodes) {
        group.Kill(node);
        group[node].disk = sim::FakeDirectory();
        group.Restart(node);
      }
      ASSERT_TRUE(group.Settle(voters)) << "after " << moment / 1ms << " ms";
      ASSERT_EQ(group.violation(), "");
    }
  }
}

TEST_P(MemberTest, ARestartDuringAMoveGivesNoDomainAMajority) {
  Group& group = Start(4, 3);
  group[0].draining = true;
  ASSERT_TRUE(group.RunUntil([&] { return group.Voters().size() == 4; }, 2s));
  // The leader next steers when the old seat has been silent for long enough to be removed.
  const NodeId leader = group.Leader();
  group.Restart(leader == 1 ? 2 : 1);
  group.steering = false;
  group.Run(200ms);
  group.steering = true;
  const auto lopsided = [&] { return group.Voters() == std::vector<NodeId>{0, leader, 3}; };
  EXPECT_FALSE(group.RunUntil(lopsided, 3s));
  EXPECT_THAT(group.Voters(), ElementsAre(1, 2, 3));
}

TEST_P(MemberTest, CommitsNothingWithoutAMajorityOfItsLogsWhileANodeIsSilent) {
  Group& group = Start(7);
  ASSERT_THAT(group.Voters(), ElementsAre(0, 1, 2, 3, 4));
  group.Kill(6);
  for (const NodeId node : {0, 2, 3}) {
    group[node].disk = sim::FakeDirectory();
    group.Restart(node);
  }
  group.Run(1s);
  EXPECT_FALSE(group.RunUntilCommit(20s));
  EXPECT_THAT(group[1].member->Awaiting() + group[4].member->Awaiting(),
              HasSubstr("to be whole; start node 6 again"));
}

TEST_P(MemberTest, CompactionBoundsTheFileAndSnapshotsAreNotRepeated) {
  Group& group = Start(3);
  group.load = {.entry_bytes = 16 * kKiB, .state_bytes = 2 * kMiB, .feed = false};
  const NodeId late = Follower();
  group.Kill(late);
  group.Run(5s);
  EXPECT_LT(group[group.Leader()].disk.UsedBytes(), 5 * kMiB);

  int snapshots = 0;
  group.on_send = [&](NodeId, NodeId, const Bytes& message) {
    snapshots += static_cast<int>(message.size() > 2 * kMiB);
  };
  group.network.delay = 20ms;
  group.Restart(late);
  ASSERT_TRUE(group.Settle(3));
  EXPECT_EQ(snapshots, 1);
}

TEST_P(MemberTest, DamagedMessagesCrashNothing) {
  for (int round = 0; round < 10; ++round) {
    Group group(5, GetParam() * 100 + round);
    std::vector<std::tuple<NodeId, NodeId, Bytes>> sent;
    group.on_send = [&](NodeId from, NodeId to, const Bytes& message) {
      if (to < group.size()) sent.emplace_back(from, to, message);
    };
    group.Found();
    for (int step = 0; step < 3000; ++step) {
      if (step % 500 == 499) group.Restart(static_cast<NodeId>(group.rng.Below(5)));
      if (step % 1400 == 1399) group.RestartAll();
      group.Run(1ms);
      const std::size_t age = group.rng.Below(std::min<std::size_t>(sent.size(), 50));
      auto [from, to, message] = sent[sent.size() - 1 - age];
      message[group.rng.Below(message.size())] ^= std::byte{1} << group.rng.Below(8);
      group[to].member->Receive(from, message, group.now());
    }
    EXPECT_TRUE(group[0].member->HasLog());
  }
}

}  // namespace
}  // namespace sluice::consensus
