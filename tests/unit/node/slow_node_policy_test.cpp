// Whose complaints get a node shunned, and what excuses it.
#include "node/health/slow_node_policy.h"

#include <gtest/gtest.h>

#include <set>

#include "core/membership/membership.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

constexpr NodeId kAccused = 7;

core::State ClusterOf(NodeId nodes, NodeId hosts) {
  std::vector<core::NodeInfo> founders;
  for (NodeId id = 0; id < nodes; ++id) {
    founders.push_back(
        {.id = id, .incarnation = Incarnation{id + 1U}, .host = std::to_string(id % hosts)});
  }
  return core::Genesis({}, founders);
}

TEST(WatchRing, GivesEveryNodeAsManyWatchersOnOtherHosts) {
  for (const auto& [nodes, hosts] : {std::pair<NodeId, NodeId>{3, 3}, {4, 4}, {50, 5}, {64, 16}}) {
    const WatchRing ring(ClusterOf(nodes, hosts));
    for (NodeId node = 0; node < nodes; ++node) {
      std::set<NodeId> seen{static_cast<NodeId>(node % hosts)};
      for (const NodeId watcher : ring.WatchersOf(node)) {
        EXPECT_EQ(std::ranges::count(ring.SubjectsOf(watcher), node), 1);
        seen.insert(watcher % hosts);
      }
      EXPECT_EQ(seen.size(), std::min<std::size_t>(WatchRing::kWatchers + 1, hosts));
    }
  }
}

class SlowNodePolicyTest : public testing::Test {
 protected:
  SlowNodePolicyTest() { slow_nodes_.Review(steps_, now_); }

  Ailment AfterComplaintsOf(std::size_t count, bool silent = false) {
    const std::vector<NodeId> watchers = WatchRing(state_).WatchersOf(kAccused);
    for (const NodeId watcher : std::span(watchers).first(count)) {
      slow_nodes_.Hear(watcher, {{{{kAccused, Incarnation{kAccused + 1}}, silent, 40ms, 1ms}}},
                       now_);
    }
    return Verdict();
  }
  Ailment Verdict() {
    slow_nodes_.Review(steps_, now_);
    return slow_nodes_.shunning().On(kAccused).ailment;
  }
  void Heartbeats(const wire::Vitals& of_accused, const wire::Vitals& of_others) {
    for (NodeId node = 0; node < 10; ++node) {
      slow_nodes_.Hear({.node = node, .vitals = node == kAccused ? of_accused : of_others}, now_);
    }
  }

  core::State state_ = ClusterOf(10, 10);
  Instant now_{1h};
  StepTimes steps_;
  SlowNodePolicy slow_nodes_{state_, 1, {}, now_};
};

TEST_F(SlowNodePolicyTest, NeedsMostOfTheWatchers) {
  EXPECT_EQ(AfterComplaintsOf(2), Ailment::kNone);
  EXPECT_EQ(AfterComplaintsOf(3), Ailment::kSlowLink);
}

TEST_F(SlowNodePolicyTest, BlamesTheProcessorIfTheNodesOwnWorkIsLate) {
  Heartbeats({.lateness = 20ms}, {});
  EXPECT_EQ(AfterComplaintsOf(4), Ailment::kStarved);
}

TEST_F(SlowNodePolicyTest, TakesSlownessAmongLateNodesForLoadUntilItHasLasted) {
  Heartbeats({.lateness = 20ms}, {});
  ASSERT_EQ(AfterComplaintsOf(4), Ailment::kStarved);
  EXPECT_FALSE(slow_nodes_.MayBeOnlyLoad(kAccused, now_));
  for (const Instant began = now_; now_ - began < 4s; now_ += kComplaintPeriod) {
    Heartbeats({.lateness = 20ms}, {.lateness = 5ms});
    ASSERT_EQ(AfterComplaintsOf(4), Ailment::kStarved);
    EXPECT_EQ(slow_nodes_.MayBeOnlyLoad(kAccused, now_), now_ - began < 3s);
  }
}

TEST_F(SlowNodePolicyTest, TakesNoSilenceForLoad) {
  Heartbeats({.lateness = 20ms}, {.lateness = 20ms});
  ASSERT_EQ(AfterComplaintsOf(4, /*silent=*/true), Ailment::kSilent);
  EXPECT_FALSE(slow_nodes_.MayBeOnlyLoad(kAccused, now_));
}

TEST_F(SlowNodePolicyTest, ExcusesANodeThatIsFarBusierThanTheRest) {
  Heartbeats({.burst_bytes_per_s = kGiB}, {.burst_bytes_per_s = 100 * kMiB});
  EXPECT_EQ(AfterComplaintsOf(4), Ailment::kNone);
  Heartbeats({.steady_bytes_per_s = kGiB}, {.steady_bytes_per_s = 100 * kMiB});
  EXPECT_EQ(AfterComplaintsOf(4, true), Ailment::kNone);
  now_ += kComplaintLasts;
  EXPECT_EQ(AfterComplaintsOf(4, true), Ailment::kSilent);
}

TEST_F(SlowNodePolicyTest, DoesNotExcuseOneThatIsAsBusy) {
  Heartbeats({{}, kGiB, kGiB}, {{}, kGiB, kGiB});
  EXPECT_EQ(AfterComplaintsOf(4, true), Ailment::kSilent);
}

TEST_F(SlowNodePolicyTest, TakesManySlowNodesForLoadAndShunsOnlyOneThatStandsOut) {
  const auto shunned_when = [&](const std::map<NodeId, Duration>& waits) {
    for (NodeId watcher = 0; watcher < 10; ++watcher) {
      wire::Complaints complaints;
      for (const auto& [node, wait] : waits) {
        complaints.all.push_back({{node, Incarnation{node + 1U}}, false, wait, 1ms});
      }
      slow_nodes_.Hear(watcher, complaints, now_);
    }
    slow_nodes_.Review(steps_, now_);
    return slow_nodes_.shunning().verdicts.size();
  };
  EXPECT_EQ(shunned_when({{1, 20ms}, {2, 25ms}, {3, 30ms}, {4, 20ms}}), 0);
  EXPECT_EQ(shunned_when({{1, 20ms}, {kAccused, 200ms}}), 1);
  EXPECT_TRUE(slow_nodes_.shunning().Has(kAccused));
  now_ += 20s;
  EXPECT_EQ(shunned_when({{1, 20ms}, {2, 25ms}, {kAccused, 30ms}}), 3);
}

TEST_F(SlowNodePolicyTest, ToleratesADelayThatIsSmallBesideAStep) {
  Heartbeats({{}, kGiB / 2, kGiB / 2}, {{}, kGiB, kGiB});
  for (const StepTimes steps : {StepTimes{1s, 0s}, {10ms, 1s}, {Duration::max(), 0s}}) {
    steps_ = steps;
    EXPECT_EQ(AfterComplaintsOf(4), Ailment::kNone);
  }
  steps_ = {500ms, 500ms};
  EXPECT_EQ(AfterComplaintsOf(4), Ailment::kSlowLink);
}

TEST_F(SlowNodePolicyTest, DoesNotTakeAStepThatIsHeldOpenForLoad) {
  steps_ = {10ms, 1min};
  EXPECT_EQ(AfterComplaintsOf(4), Ailment::kSlowLink);
}

TEST_F(SlowNodePolicyTest, ToleratesNoDelayOfANodeThatFallsBehind) {
  steps_ = {1min, 1min};
  Heartbeats({{}, 0, kGiB / 2}, {{}, kGiB, kGiB});
  EXPECT_EQ(AfterComplaintsOf(4), Ailment::kNone);
  Heartbeats({{}, 0, kGiB / 8}, {{}, kGiB, kGiB});
  EXPECT_EQ(AfterComplaintsOf(4), Ailment::kSlowLink);
}

TEST_F(SlowNodePolicyTest, ToleratesSilenceOnlyBrieflyHoweverLongStepsTake) {
  steps_ = {1h, 1h};
  EXPECT_EQ(AfterComplaintsOf(4, true), Ailment::kNone);
  now_ += 220ms;
  EXPECT_EQ(Verdict(), Ailment::kSilent);
}

TEST_F(SlowNodePolicyTest, ForgetsAProcessThatHasBeenReplaced) {
  EXPECT_EQ(AfterComplaintsOf(4), Ailment::kSlowLink);
  state_.nodes[kAccused].info.incarnation = Incarnation{99};
  EXPECT_EQ(Verdict(), Ailment::kNone);
}

TEST_F(SlowNodePolicyTest, ANewLeadersKeepsTheVerdictsUnderANewerVersion) {
  AfterComplaintsOf(4);
  SlowNodePolicy next(state_, 2, slow_nodes_.shunning(), now_);
  EXPECT_TRUE(next.Review(steps_, now_));
  EXPECT_GT(next.shunning().version, slow_nodes_.shunning().version);
  EXPECT_TRUE(next.shunning().Has(kAccused));
}

}  // namespace
}  // namespace sluice::node
