// The simulator's cluster, ranks and checker, with the faults left to the test.
#pragma once
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "core/ledger.h"
#include "core/views.h"
#include "sim/checker.h"
#include "sim/workload.h"

namespace sluice::sim {

// One stream, whose consumer keeps up with producers that compute for up to 100 ms a step.
inline Plan PlanFor(std::uint32_t nodes, Step steps) {
  return {.nodes = nodes,
          .policy = {.data = 8,
                     .parity = 1,
                     .min_fragment_bytes = kBlockBytes,
                     .max_fragment_bytes = kBlockBytes},
          .arena_bytes = kMiB,
          .ledger_bytes = 6 * kMiB,
          .streams = {{.name = "s",
                       .declaration = {.arrays = {{"a", DType::kUint32, {32, 512}}},
                                       .participants = 4,
                                       .consumers = {{"g", 1}},
                                       .queue_limit = 4},
                       .steps = steps,
                       .producer_pace = 100ms,
                       .consumer_pace = 1ms}},
          .call_timeout = 60s};
}

struct Rig {
  Rig(Plan drawn, std::uint64_t seed) : plan(std::move(drawn)), world(seed, plan.link) {
    spdlog::set_level(spdlog::level::off);
  }

  // Whether it came about in time, with every check passed.
  testing::AssertionResult Await(const std::function<bool()>& done, Duration limit) {
    const bool over = world.RunUntil(
        [&] {
          checker.Look();
          return !report.failure.empty() || done();
        },
        limit);
    if (over && report.failure.empty()) return testing::AssertionSuccess();
    return testing::AssertionFailure() << report.failure << workload.Unfinished();
  }
  testing::AssertionResult Run(Duration duration) {
    return Await([this, end = world.Now() + duration] { return world.Now() >= end; }, 2 * duration);
  }

  Machine& Leader() {
    const auto found = std::ranges::find_if(cluster.machines(), [](const Machine& machine) {
      return machine.node && machine.node->Leading();
    });
    Check(found != cluster.machines().end(), "a node leads");
    return *found;
  }
  [[nodiscard]] Step StepsRead() const { return workload.ranks().back()->resume_at(); }

  const Plan plan;
  World world;
  Report report;
  History history;
  Cluster cluster{world, plan, report};
  Stage stage{world, plan, cluster.file(), history, report};
  Checker checker{plan, cluster, history, report};
  Workload workload{stage};
};

}  // namespace sluice::sim
