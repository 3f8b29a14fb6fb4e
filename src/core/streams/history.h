// How a stream's steps ended, in bounded memory. What it forgets raises its `known_from`.
#pragma once

#include "core/state.h"

namespace sluice::core {

inline constexpr std::size_t kMostEndingsNoted = 4096;
// A gap takes up to two notes.
inline constexpr std::size_t kMostNotesOfGaps = 2 * kMostEndingsNoted;

// For a step that has just left the stream's live ones.
void NoteFreed(Stream& stream, Step step);
// Adds to one of the stream's lists of steps that ended in an unusual way.
void NoteEnding(Stream& stream, std::set<Step>& steps, Step step);
// After each entry. Nothing else can take a history's memory back, so this cuts the longest lists
// down when the histories are what fills the ledger.
void TrimHistories(State& state);

}  // namespace sluice::core
