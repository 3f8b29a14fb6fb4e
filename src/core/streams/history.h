// How a stream's steps ended, in bounded memory. What it forgets raises its `known_from`.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

inline constexpr std::size_t kMostEndingsNoted = 4096;
// A gap takes up to two notes.
inline constexpr std::size_t kMostNotesOfGaps = 2 * kMostEndingsNoted;

// For a step that has just left the stream's live ones.
void NoteFreed(Stream& stream, Step step);
// Counts the numbers in them as freed, but for steps that are live or still to be imported.
void ForgetOldestGaps(Stream& stream, std::size_t most_notes);
// Adds to one of the stream's lists of steps that ended in an unusual way.
void NoteEnding(Stream& stream, std::set<Step>& steps, Step step);

// Forgets the others of such a list.
void KeepNewest(Stream& stream, std::set<Step>& steps, std::size_t most);

// For a rewind that is about to be noted. A restore's keeps the aborts.
void RewindEndings(Stream& stream, const Rewind& rewind);

// Its `lost_to_observers`, unless that has been rewound, or a later step has come and gone.
[[nodiscard]] std::optional<Step> LostToObservers(const Stream& stream);

// The first multiple of `every` from `step` on that was freed whole.
[[nodiscard]] std::optional<Step> FirstReleasedFrom(const Stream& stream, Step step,
                                                    Step every = 1);

}  // namespace sluice::core
