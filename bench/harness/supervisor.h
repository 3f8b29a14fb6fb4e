// Sees one machine's part of a run through, from starting its ranks to the last check.
#pragma once

#include <optional>

#include "harness/hosts.h"
#include "harness/job.h"
#include "harness/report.h"
#include "harness/testbed.h"

namespace sluice::bench {

struct Supervision {
  Duration patience{};  // How long nothing may move, beyond the workload's own pauses.
  Timeout watch_interval{};
  bool watches_cluster = true;  // Only the first host does.
  Testbed* testbed = nullptr;   // Null for a cluster that was already running.
};

struct Supervised {
  Status outcome;
  std::optional<Measurements> measured;  // If all steps ran, even though a last check failed.
};

// Forks, so the caller must be its process's only thread. Leaves the job's board stopped.
[[nodiscard]] Supervised Supervise(const Job& job, const std::vector<Process>& processes,
                                   Hosts& hosts, const Supervision& supervision);

}  // namespace sluice::bench
