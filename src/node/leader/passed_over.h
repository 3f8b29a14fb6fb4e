// The one case in which the leader aborts a step.
#pragma once

#include <functional>

#include "core/records/state.h"

namespace sluice::node {

// Whether an incomplete step only takes room: it would be freed as it completed, no consumer is
// left to give it up, and a rank that it lacks has gone on. `step_of` gives the step that a writer
// puts.
[[nodiscard]] bool IsPassedOver(const core::State& state, const core::StagedStep& staged,
                                const std::function<Step(Token)>& step_of);

}  // namespace sluice::node
