// Runs one plan on the cluster of $SLUICE_CLUSTER.
#pragma once

#include "ensemble/plan.h"
#include "harness/report.h"

namespace sluice::ensemble {

// Forks, so the caller must be its process's only thread. Fails unless every byte was verified.
// journal/older-figures.md lists the report's fields.
[[nodiscard]] Result<bench::Report> RunTrial(const Plan& plan);

}  // namespace sluice::ensemble
