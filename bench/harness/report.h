// A run's figures, for scripts and for people.
#pragma once

#include <string>
#include <vector>

#include <nlohmann/json.hpp>

#include "harness/decomposition.h"
#include "harness/node_faults.h"

namespace sluice::bench {

struct Measurements {
  std::vector<StepRecord> steps;    // of all hosts
  std::vector<FaultRecord> faults;  // one for each node event
  std::uint32_t refusals = 0;
  ClusterFigures cluster;
};

using Report = nlohmann::ordered_json;

// Their p50, p99 and max in milliseconds, or null if there are none.
[[nodiscard]] Report Percentiles(std::vector<Nanos> values);

// The fields are listed in bench/README.md. "verified" is left to the caller.
[[nodiscard]] Report MakeReport(const Workload& workload, const Decomposition& decomposition,
                                const Measurements& measured);

// A few lines that say what is about to run, and what came of it.
[[nodiscard]] std::string Introduce(const Workload& workload, const Decomposition& decomposition);
[[nodiscard]] std::string Summarize(const Report& report);

}  // namespace sluice::bench
