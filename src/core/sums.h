// Counts again what the rules keep in step, so that tests find a sum that has drifted.
#pragma once

#include <string>

#include "core/records/state.h"

namespace sluice::core {

// Names each sum or index that disagrees with the records. It walks them all, so no node calls it.
[[nodiscard]] std::string WrongSums(const State& state);

}  // namespace sluice::core
