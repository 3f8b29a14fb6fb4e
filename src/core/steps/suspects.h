// Copies of a model that have no names of their own can complete a step together, before either
// opens a rank of the other. Such steps are withheld once two things are known:
//
// 1. A newcomer has put other values for a complete step, which is then contested.
// 2. The writer that it fenced is alive, so there are two copies. See runs.h.
//
// The first copy may also have put those steps alone. Only their user can tell, and a rewind that
// keeps them all says so.
//
// Scripts fence nobody, and the tasks of a job array may be ranks or copies. Their step is withheld
// once a task that has a part in it has put other values for another's.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// For a put that has failed with kConflict.
void NoteContest(State& state, Stream& stream, const Commit& commit);
// For one that has added to the step.
void NoteTask(State& state, StagedStep& staged, const Commit& commit);
[[nodiscard]] bool TasksDiffer(const StagedStep& staged);
// After a fenced writer has shown that it is alive.
void ReviewContest(State& state, Stream& stream);
// Before a rewind to that step.
void ClearSuspects(State& state, const Stream& stream, Step first);

[[nodiscard]] Status CheckNotSuspected(const State& state, const Stream& stream,
                                       const StagedStep& staged);

}  // namespace sluice::core
