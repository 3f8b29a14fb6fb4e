#include "harness/completeness.h"

namespace sluice::bench {

Status CheckCompleteness(const Workload& workload, std::span<const StepRecord> steps) {
  for (Step step = 0; step < steps.size(); ++step) {
    if (steps[step].given_up == 0 || steps[step].ran_ahead > 0) continue;
    const auto excuses = [&](const Event& event) {
      return event.KeepsProducerAway() && (event.length ? event.step == step : event.step <= step);
    };
    if (std::ranges::any_of(workload.events, excuses)) continue;
    return Fail(Code::kSystem, "step {} was incomplete, though no event kept a producer away",
                step);
  }
  return {};
}

}  // namespace sluice::bench
