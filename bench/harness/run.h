// Runs a workload: the whole of `sluice bench`, but for its command line.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "base/striping.h"
#include "harness/crews.h"
#include "harness/report.h"

namespace sluice::bench {

struct RunOptions {
  Spread spread;
  Address coordinator;  // Where the first of several hosts listens.
  Timeout patience = std::chrono::minutes(3);
  Timeout watch_interval = 200ms;
  std::string cluster_file;  // Empty: start the workload's cluster, with the settings below.

  StripePolicy policy;
  std::uint32_t node_threads = 0;
  std::filesystem::path scratch = "/var/tmp";  // Unlike /tmp, it is on a disk everywhere.
  std::filesystem::path logs;
};

struct RunResult {
  Status outcome;                // Success means that all was right, on every host.
  std::optional<Report> report;  // On the first host, if all steps ran.
};

// Whether the workload can be run so. Run needs that.
[[nodiscard]] Status CheckOptions(const Workload& workload, const RunOptions& options);

// Forks and catches signals, so it needs a process of its own, whose program is `sluice`.
[[nodiscard]] RunResult Run(const Workload& workload, const Decomposition& decomposition,
                            const RunOptions& options);

}  // namespace sluice::bench
