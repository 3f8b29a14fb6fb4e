// How many ranks of a declared group are to release a step.
//
// Each rank reads its part, and the parts go by the size of the job that runs now. So a step that
// the group has yet to finish is owed to as many ranks as it declares, as a later step declares,
// or as the group has subscribed with, whichever is most.
//
// A rank of the old job that has released the step, before the growth or since, is not given it
// again, since it may just be running on. But the step stays until that rank shows so: it releases
// a step that declares the new size, or it waits or releases once the rest of the group has
// finished. If it restarts instead, it has another part to read, and is owed the step anew.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// `place` is the group's in the step's declaration.
[[nodiscard]] std::uint32_t RanksDue(const State& state, const Stream& stream,
                                     const StagedStep& staged, std::size_t place);
void SetRanks(State& state, StagedStep& staged, std::size_t place, std::uint32_t ranks);

// For the steps before one that is being declared.
[[nodiscard]] std::uint64_t GrownGroupsMetadata(State& state, const Stream& stream, Step step,
                                                const Declaration& declaration);
void ResizeGroupsBefore(State& state, Stream& stream, Step step, const Declaration& declaration);

// In a group of any size. `place` is in StepHolders::groups.
[[nodiscard]] bool HasReleased(const StagedStep& staged, std::size_t place, Rank rank);
// The ranks whose releases a restart would not void. An export has only those.
[[nodiscard]] std::vector<Rank> LastingReleases(const StagedStep& staged, std::size_t place);
void NoteReleaseBeforeRestart(StagedStep& staged, std::size_t place, Rank rank);
// For a release that has just been counted. True if it does not show that its rank runs on.
[[nodiscard]] bool NoteReleaseByOldJob(const Stream& stream, StagedStep& staged, std::size_t place,
                                       const Release& release);
// Whether some step is held only by ranks that have released it in another size, as this one has.
[[nodiscard]] bool HoldsFinishedStep(const State& state, const Stream& stream,
                                     const Consumer& consumer);
// The consumer has not restarted, and still reads. It lets go of such steps.
void NoteStillReads(State& state, Stream& stream, const Consumer& consumer);
// The consumer has released a step.
void NoteGoneOn(State& state, Stream& stream, const Consumer& consumer);
void NoteRestarted(State& state, Stream& stream, const Consumer& consumer);

}  // namespace sluice::core
