// Whether what was put can still be read.
#pragma once

#include <vector>

#include "core/records/state.h"

namespace sluice::core {

// Of some stripe. `present` is by node.
[[nodiscard]] bool LacksMoreThanParity(const PlacementView& placement,
                                       const std::vector<bool>& present);

// A fragment that its holder lacks is not lost while a node that had it before may have a copy.
// Fails with kUnavailable until each such node has looked, or is removed.
[[nodiscard]] Status CheckNoCopiesLeft(const Overview& state, const StagedStep& staged);

// A repeat is acknowledged for the bytes that the first put stored, so it fails if those are gone,
// or may be. `put` is an index into the step's.
[[nodiscard]] Status CheckStillHeld(const Overview& state, const StagedStep& staged,
                                    std::uint32_t put);

// Whether its shares leave nothing out. They do only once a node has tried all that it lacks.
[[nodiscard]] bool NothingWrittenOff(const StagedStep& staged);
// A step with nothing written off is lost only while one of its holders lacks something, or may.
void ReviewLoss(State& state, StagedStep& staged);
void ReviewLosses(State& state);

}  // namespace sluice::core
