// A step's birth and death, and the bookkeeping that must stay in step with them.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// The step is new to the stream. `declaration` is valid, and has the digest `declared`.
StagedStep& CreateStep(State& state, const std::string& stream, Step step, const Digest& declared,
                       std::shared_ptr<const Declaration> declaration);

// The put is valid, has so many `bytes`, and no other of the step has its slot.
void RecordPut(State& state, StagedStep& staged, const Put& put, std::uint64_t bytes,
               const PackedPlacement& placement, const BatchedPart& part);

// Of the group's ranks from `first`, up to `end`.
void EndPinsOf(StagedStep& staged, const std::string& group, Rank first, Rank end);
// Counts the retired consumers as having released the step.
void ApplyRetirements(Stream& stream, StagedStep& staged);

// Restarts the fill timeout.
void Wake(State& state, StagedStep& staged);
// The rank has put, or is about to. It is no longer late, unless it is lost and has yet to seal.
void NoteBack(State& state, StagedStep& staged, Rank rank);
// For a step that has just become complete.
void NoteComplete(State& state, Stream& stream, StagedStep& staged);

// Frees the step if every consumer has released it and no more is to come.
void FreeIfReleased(State& state, StagedStep& staged);
// Frees the step that the stream keeps for observers, if that comes before `later`.
void FreeIfOnlyKept(State& state, const Stream& stream, Step later);
// Frees it regardless, and keeps nothing of it.
void Discard(State& state, StagedStep& staged);
// For a step without puts that is about to be declared anew.
void Undeclare(State& state, StagedStep& staged);

// Works out the lookups that a snapshot leaves out.
void RebuildLookups(State& state);

}  // namespace sluice::core
