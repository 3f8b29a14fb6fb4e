// A step opens only once one run has put or repeated all of it.
//
// A run that follows a dead one may have other values, so it finishes that one's step only by
// repeating its puts. Ranks may come in any order, even from one thread, so no seal is kept waiting
// for that. If the last comes too soon, the ranks whose puts are still to be repeated count as
// missing again.
#pragma once

#include <string_view>

#include "core/records/state.h"

namespace sluice::core {

// A Slurm job's name stands for any of its steps, since not every process of a launch knows that.
[[nodiscard]] bool IsSameRun(std::string_view one, std::string_view other);

// In these, `run` is empty if the writer's name does not count, and then stands for the step's
// last. `put` is a place among the step's puts.

// For a put that `run` has just made or repeated, or an empty one. Before the step's run changes.
void NoteRunHas(State& state, StagedStep& staged, std::string_view run,
                std::optional<std::uint32_t> put, bool is_new);
// Whether that repeat is the last that the step awaits.
[[nodiscard]] bool IsLastRepeat(const StagedStep& staged, std::string_view run, std::uint32_t put);
// For a step whose last rank has just sealed, or that awaits repeats. It works out which ranks are
// missing.
void AwaitRepeats(StagedStep& staged);

}  // namespace sluice::core
