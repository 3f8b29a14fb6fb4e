// Release 0.5.0 withheld the steps that two unnamed copies of a model may have completed together.
// They stay withheld. Only their user can tell that one copy put them alone, and a rewind that
// keeps them all says so.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Before a rewind to that step.
void ClearSuspects(State& state, const Stream& stream, Step first);

[[nodiscard]] Status CheckNotSuspected(const State& state, const Stream& stream,
                                       const StagedStep& staged);

}  // namespace sluice::core
