// Which steps a run may lose.
#pragma once

#include <span>

#include "harness/board.h"
#include "harness/workload.h"

namespace sluice::bench {

// An error if a step was given up that no producer's absence accounts for. An event excuses its own
// step and those that the others began before its rank had caught up; a death for good, all later.
[[nodiscard]] Status CheckCompleteness(const Workload& workload, std::span<const StepRecord> steps);

}  // namespace sluice::bench
