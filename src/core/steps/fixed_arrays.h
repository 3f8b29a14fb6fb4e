// Arrays that have the same values in all of an attempt's steps. Each step holds them, so nothing
// here keeps or frees data. See journal/fixed-arrays.md.
//
// The ledger sees only what each commit says of its pieces. It refuses:
//
// | A seal                             | If                                                      |
// |------------------------------------|---------------------------------------------------------|
// | Any                                | Its rank's puts do not add up to its writer's part      |
// | The last                           | The step differs from the attempt's first complete one  |
// | The last, before any has completed | It lacks cells of the attempt before, or that a writer  |
// |                                    | has given up and no other has taken                     |
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Whether the attempt has had a complete step with fixed arrays, so that no more are counted.
[[nodiscard]] bool HasCountedFixed(const Stream& stream);

// These three are for a commit that adds to the step. If it `repeats` a put, the step has counted
// that, and it adds only its seal or shared values.
[[nodiscard]] Status CheckRanksPart(const StagedStep& staged, const Commit& seal, bool repeats);
// For the commit that would open the step.
[[nodiscard]] Status CheckFixed(const Stream& stream, const StagedStep& staged, const Commit& last,
                                bool repeats);
// Once its put has been recorded, and before its seal is.
void CountFixed(State& state, StagedStep& staged, const Commit& commit, bool repeats);

// Whether the commit shows that its rank has other values than in the last complete step before. It
// can tell only once the rank has put as many cells as there.
[[nodiscard]] bool IsOtherPart(const State& state, const Stream& stream, const StagedStep& staged,
                               const Commit& commit, bool repeats);

// For a step that has just opened.
void NoteFixed(Stream& stream, StagedStep& staged);

}  // namespace sluice::core
