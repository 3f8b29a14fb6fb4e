// What the ledger does about index lists, which it never sees.
//
// A step that has any is completed only by a commit whose sender has had them all checked for
// overlap. The stream remembers which cuts have passed, so a cut is checked once, not once a step.
#pragma once

#include <optional>

#include "core/records/state.h"

namespace sluice::core {

// Names the declaration and the layouts of a step's puts, in whatever order they came.
[[nodiscard]] Digest CutOf(const StagedStep& staged);
// Nothing if none of them has lists.
[[nodiscard]] std::optional<Digest> ListedCutOf(const StagedStep& staged);

// The cut that `commit` would leave the step with, if that has lists which nobody has checked.
// `added` is the size of its put's table, or nothing if it adds no put.
[[nodiscard]] std::optional<Digest> UncheckedCut(const Stream& stream, const StagedStep& staged,
                                                 const Commit& commit,
                                                 std::optional<std::uint64_t> added);

// For a put that has just been recorded. Its table takes room on top of the declared bytes, and so
// will those of the puts and steps that are to come.
void NoteLists(State& state, StagedStep& staged, const Digest& layout, std::uint64_t table_bytes);

// For a step that `commit` has just completed.
void RememberCut(Stream& stream, const StagedStep& staged, const Commit& commit);

}  // namespace sluice::core
