// Streams that a reader waits for, though they have no step and no writer.
//
// Gateways say so every few seconds. That keeps an idle stream's claim from lapsing. A stream whose
// steps are of unknown size is only noted by its name, so that a reader alone creates no stream.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

[[nodiscard]] Status Apply(State& state, const AwaitStream& await);
[[nodiscard]] Status Apply(State& state, const EndAwait& end);

}  // namespace sluice::core
