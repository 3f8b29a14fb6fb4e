// A buffer's birth and death, and the bookkeeping that must stay in step with them.
#pragma once

#include "core/state.h"

namespace sluice::core {

// The step is new to the stream. `declaration` is valid, and has the digest `declared`.
Buffer& CreateBuffer(State& state, const std::string& stream, Step step, const Digest& declared,
                     std::shared_ptr<const Declaration> declaration);

// The put is valid, and no other of the buffer has its slot.
void RecordPut(State& state, Buffer& buffer, const Put& put, const PackedPlacement& placement);

// Of the group's ranks from `first`, up to `end`.
void EndPinsOf(Buffer& buffer, const std::string& group, Rank first, Rank end);
// Counts the retired consumers as having released the buffer.
void ApplyRetirements(const Stream& stream, Buffer& buffer);

// Restarts the fill timeout.
void Wake(State& state, Buffer& buffer);
// For a buffer that has just become complete.
void NoteComplete(State& state, Stream& stream, Buffer& buffer);

// Not while it waits for a subscriber.
[[nodiscard]] bool AllReleased(const Buffer& buffer);
// Frees the buffer if every consumer has released it and no more is to come.
void FreeIfReleased(State& state, Buffer& buffer);
// Frees the step that the stream keeps for observers, if that comes before `later`.
void FreeIfOnlyKept(State& state, const Stream& stream, Step later);
// Frees it regardless, and keeps nothing of it.
void Discard(State& state, Buffer& buffer);
void ForgetRemembered(State& state, Generation generation);

// Works out the lookups that a snapshot leaves out.
void RebuildLookups(State& state);

}  // namespace sluice::core
