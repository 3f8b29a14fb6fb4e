#include "harness/completeness.h"

#include "bench/sample.h"
#include "support/results.h"

namespace sluice::bench {
namespace {

// Those of the sample's steps that may be given up, if producers ran ahead into `ahead`.
std::vector<Step> Excused(std::string_view event, const std::vector<Step>& ahead = {}) {
  const Workload workload =
      test::Must(ParseWorkload(Sample(fmt::format(R"({{"events": [{}]}})", event))));
  std::vector<Step> excused;
  for (Step lost = 0; lost < workload.steps; ++lost) {
    std::vector<StepRecord> steps(workload.steps);
    for (const Step step : ahead) steps[step].ran_ahead = 1;
    steps[lost].given_up = 1;
    if (CheckCompleteness(workload, steps)) excused.push_back(lost);
  }
  return excused;
}

TEST(Completeness, AnAbsenceExcusesStepsOnlyUntilTheRankHasCaughtUp) {
  EXPECT_EQ(Excused(R"({"step": 2, "do": "delay_producer", "rank": 0, "ms": 1})"),
            std::vector<Step>{2});
  EXPECT_EQ(
      Excused(R"({"step": 2, "do": "kill_producer", "rank": 0, "restart_after_ms": 1})", {3, 4}),
      (std::vector<Step>{2, 3, 4}));
  EXPECT_EQ(Excused(R"({"step": 5, "do": "kill_producer", "rank": 0})"),
            (std::vector<Step>{5, 6, 7}));
}

TEST(Completeness, NothingElseExcusesAStep) {
  for (const char* event : {"", R"({"step": 2, "do": "plant_wrong_value", "rank": 0})",
                            R"({"step": 2, "do": "kill_node", "node": 0})"}) {
    EXPECT_EQ(Excused(event), std::vector<Step>{}) << event;
  }
}

}  // namespace
}  // namespace sluice::bench
