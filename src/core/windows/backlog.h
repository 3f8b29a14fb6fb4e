// When room matters more than a put's time, so that producers should pack on any link.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Whether the step is likely to lie unread while memory fills. It is only advice.
[[nodiscard]] bool JoinsBacklog(const State& state, const StagedStep& staged);

}  // namespace sluice::core
