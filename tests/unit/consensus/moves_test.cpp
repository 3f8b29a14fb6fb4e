// Losses at every moment of a vote's move from one node to another.
#include <gtest/gtest.h>

#include "consensus/messages.h"
#include "unit/consensus/group.h"

namespace sluice::consensus {
namespace {

using Nodes = std::vector<NodeId>;

// One voter is drained. Node 0 leads, and node n is in domain n % domains.
struct Move {
  std::size_t nodes = 0;
  std::size_t domains = 0;
  NodeId drained = 0;

  [[nodiscard]] std::size_t VotersOn(std::size_t running) const {
    return std::min<std::size_t>({running, domains, 5});
  }

  [[nodiscard]] std::unique_ptr<Group> Begin() const {
    auto group = std::make_unique<Group>(nodes, 0, domains);
    group->load.feed = false;
    group->Found();
    EXPECT_TRUE(group->Settle(VotersOn(nodes)));
    EXPECT_EQ(group->Leader(), 0);
    (*group)[drained].draining = true;
    return group;
  }

  // From just before each change of membership is sent until its commit is known.
  [[nodiscard]] std::set<Duration> Moments() const {
    const auto group = Begin();
    std::set<Duration> moments;
    group->on_send = [&, start = group->now()](NodeId from, NodeId /*to*/, const Bytes& message) {
      const std::vector<Entry> entries = Parse(from, message).value().entries;
      for (const Entry& entry : entries) {
        if (entry.membership.empty()) continue;
        for (const Duration after : {-1ms, 0ms, 1ms, 2ms, 3ms, 4ms, 45ms}) {
          moments.insert(group->now() - start + after);
        }
      }
    };
    group->Run(1s);
    EXPECT_EQ(std::ranges::count(group->Voters(), drained), 0);
    return moments;
  }

  void AtEveryMoment(const std::function<void(Group&)>& fault) const {
    for (const Duration moment : Moments()) {
      const auto group = Begin();
      group->Run(moment);
      fault(*group);
      ASSERT_TRUE(group->Settle(VotersOn(nodes - 1))) << "after " << moment / 1ms << " ms";
      ASSERT_EQ(group->violation(), "") << "after " << moment / 1ms << " ms";
    }
  }
};

void Wipe(Group& group, const Nodes& domains) {
  for (NodeId node = 0; node < group.size(); ++node) {
    if (std::ranges::count(domains, group[node].domain) == 0) continue;
    group[node].disk = sim::FakeDirectory();
    group.Restart(node);
  }
}

// The nodes of `side` go on by themselves. Then every process restarts: `old` with the disk that it
// had before that, and `absent` only after the others have had time to refound.
void HideCommits(Group& group, const Nodes& side, NodeId old, const Nodes& absent) {
  const sim::FakeDirectory before = group[old].disk;
  for (NodeId other = 0; other < group.size(); ++other) {
    if (std::ranges::count(side, other) != 0) continue;
    for (const NodeId node : side) group.network.cuts.insert({{node, other}, {other, node}});
  }
  group.Run(1s);
  group[old].disk = before;
  group.RestartAll();
  for (const NodeId node : absent) group.Kill(node);
  group.network = {};
  group.Run(1s);
  for (const NodeId node : absent) group.Restart(node);
}

TEST(Moves, AmongFewVotersSurviveAnyDomainLosingItsLogs) {
  for (const Move& move : {Move{4, 3, 0}, Move{4, 4, 2}}) {
    for (NodeId domain = 0; domain < move.domains; ++domain) {
      SCOPED_TRACE(fmt::format("domain {} of {}", domain, move.domains));
      move.AtEveryMoment([&](Group& group) { Wipe(group, {domain}); });
    }
  }
}

TEST(Moves, AmongFiveVotersSurviveAnyTwoDomainsLosingTheirLogs) {
  for (const Move& move : {Move{6, 5, 0}, Move{6, 6, 4}, Move{5, 5, 4}}) {
    for (NodeId first = 0; first < move.domains; ++first) {
      for (NodeId second = 0; second < first; ++second) {
        SCOPED_TRACE(fmt::format("domains {} and {} of {}", first, second, move.domains));
        move.AtEveryMoment([&](Group& group) { Wipe(group, {first, second}); });
      }
    }
  }
}

TEST(Moves, OfTwoRestartedVotersToNewSeatsSurviveTwoOthersLosingTheirLogs) {
  for (Duration moment = 0ms; moment < 900ms; moment += 20ms) {
    Group group(5, 0);
    group.Found();
    ASSERT_TRUE(group.Settle(5));
    for (const NodeId node : {3, 4}) group.Restart(node);
    group.Run(moment);
    Wipe(group, {0, 1});
    ASSERT_TRUE(group.Settle(5)) << "after " << moment / 1ms << " ms";
    ASSERT_EQ(group.violation(), "") << "after " << moment / 1ms << " ms";
  }
}

TEST(Moves, FromFourVotersToThreeSurviveAnOldDiskAndAnAbsentNode) {
  Move{4, 4, 2}.AtEveryMoment([](Group& group) { HideCommits(group, {0, 1}, 1, {0}); });
}

TEST(Moves, FromFiveVotersToFourSurviveAnOldDiskAndAnAbsentNode) {
  // Node 0 hands the lead to node 1, and may still count as a voter for nodes 3 and 4.
  Move{6, 5, 0}.AtEveryMoment([](Group& group) { HideCommits(group, {0, 3, 4}, 3, {4}); });
}

TEST(Moves, FromFourVotersToFiveSurviveAnOldDiskAndTwoAbsentNodes) {
  Move{6, 5, 0}.AtEveryMoment([](Group& group) { HideCommits(group, {1, 2, 5}, 2, {1, 5}); });
}

}  // namespace
}  // namespace sluice::consensus
