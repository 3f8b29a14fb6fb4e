#include "harness/report.h"

#include <gmock/gmock.h>

#include "bench/sample.h"
#include "support/results.h"

namespace sluice::bench {
namespace {

constexpr Nanos kMs = 1'000'000;

TEST(Report, LeavesOutWarmUpAndStepsGivenUp) {
  const Workload workload = test::Must(ParseWorkload(Sample(R"({"steps": 6,
    "arrays": [{"name": "a", "dtype": "uint8", "shape": [1000, 1000]}],
    "events": [{"step": 3, "do": "pause_node", "node": 1, "ms": 1}]})")));
  Measurements measured;
  for (const Nanos stall : {90, 90, 10, 40, 20, 30}) {
    const Nanos began = 100 * kMs * static_cast<Nanos>(measured.steps.size() + 1);
    measured.steps.push_back({.began = began,
                              .put_ended = began + stall * kMs,
                              .stall = stall * kMs,
                              .known = began + (stall + 2) * kMs,
                              .ended = began + 100 * kMs});
  }
  measured.steps[4].given_up = 1;
  measured.cluster = {
      .data_fragments = 2, .parity_fragments = 1, .totals = {.received_bytes = 4'500'000}};
  measured.faults = {
      {.node = 1, .struck = 405 * kMs, .revived = 406 * kMs, .protected_again = 450 * kMs}};

  const Report report = MakeReport(workload, Decomposition(workload), measured);
  EXPECT_EQ(report["steps_completed"], 5);
  EXPECT_EQ(report["steps_incomplete"], 1);
  EXPECT_DOUBLE_EQ(report["steps_per_s"], 3 / 0.4);
  EXPECT_DOUBLE_EQ(report["gb_per_s"], 0.003 / 0.4);
  EXPECT_EQ(report["stall_ms"], (Report{{"p50", 25}, {"p99", 40}, {"max", 40}}));
  EXPECT_EQ(report["first_stall_ms"], 90);
  EXPECT_DOUBLE_EQ(report["packing_ratio"], 2);
  EXPECT_DOUBLE_EQ(report["stall_share"], 0.25);
  EXPECT_EQ(report["seal_to_open_ms"]["max"], 2);
  EXPECT_EQ(report["events"][0]["stall_ms"], 40);
  EXPECT_EQ(report["events"][0]["protected_after_ms"], 45);
  EXPECT_EQ(report["events"][0]["repair_ms"], 44);
  EXPECT_THAT(Summarize(report), testing::HasSubstr("pause_node 1 (not the leader)"));
}

ClusterStatus OneNode(std::int64_t pid, std::uint64_t spilled, bool is_protected) {
  return {.is_protected = is_protected,
          .nodes = {{.pid = pid, .up = pid != 0, .usage = {.spilled_bytes = spilled}}}};
}

TEST(StatusHistory, CountsFromTheBaselineAndAcrossRestarts) {
  StatusHistory history;
  history.Add(10, 15, OneNode(100, 1000, true));
  history.Add(20, 25, OneNode(100, 1030, true));
  history.Add(30, 35, OneNode(0, 0, false));
  history.Add(40, 45, OneNode(101, 2000, false));
  history.Add(50, 55, OneNode(101, 2005, true));
  const ClusterFigures& figures = history.figures();
  EXPECT_EQ(figures.totals.spilled_bytes, 2035);
  ASSERT_EQ(figures.unprotected.size(), 1);
  EXPECT_EQ(figures.unprotected[0].began, 30);
  EXPECT_EQ(figures.unprotected[0].ended, 55);
}

TEST(StatusHistory, LeavesOutThePastOfANodeThatWasSilentAtFirst) {
  ClusterStatus silent = OneNode(100, 0, false);
  silent.nodes.front().up = false;
  StatusHistory history;
  history.Add(10, 15, silent);
  history.Add(20, 25, OneNode(100, 1000, true));
  history.Add(30, 35, OneNode(100, 1030, true));
  EXPECT_EQ(history.figures().totals.spilled_bytes, 30);
}

}  // namespace
}  // namespace sluice::bench
