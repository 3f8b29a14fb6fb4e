// What the ledger tells operators.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Everything in a ClusterStatus that the ledger alone knows.
[[nodiscard]] ClusterStatus StatusOf(const State& state);

}  // namespace sluice::core
