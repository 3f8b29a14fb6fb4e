// A commit looks in four tables that are too large for the cache. A batch has many commits, so
// their waits for memory can overlap.
#pragma once

#include <span>

#include "core/records/state.h"

namespace sluice::core {

// Changes nothing.
void PrefetchCommits(const State& state, std::span<const Command> commands);

}  // namespace sluice::core
