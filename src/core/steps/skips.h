// When a subscriber with a `max_lag` skips a step, and how it is told.
//
// A group skips a step as one, so its ranks always see the same steps. It does so only while none
// of them has opened or released the step, or for the sake of room once all have had it and
// deserted it. Word of a skip comes with the next later step that it opens.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// After a change of terms, or before a step that has just been `completed` is handed to the readers
// that wait for it. That one is left for the caller to free.
void SkipPastMaxLag(State& state, Stream& stream, StagedStep* completed = nullptr);
// For a rank that is about to begin a step for its group. The group skips it instead, if the steps
// that its other ranks have yet to come to would otherwise take room that the model needs. The step
// is left for the caller to free.
bool SkipIfTooFarAhead(State& state, Stream& stream, StagedStep& staged, const Consumer& consumer);
// Frees the stream's oldest step that only lags and is not begun, if it has more than `spared`
// of those. Failing that, it does the same among those that are deserted.
bool SkipForRoom(State& state, const std::string& name, std::size_t spared = 0);
// The same for the sake of another stream. One that is being written keeps one, for which its
// window has a place.
bool SkipInAnyStream(State& state);
// Either, if the ledger has refused that stream something for lack of room. True if it is worth
// asking again.
bool SkipAfter(State& state, const std::string& name, const Error& refusal);
// For a step that is not firmly held, and that no group has open.
void SkipForAll(State& state, Stream& stream, StagedStep& staged);

// Whether an open waits until the disks know that the step is begun. A reboot would otherwise let
// the group skip it, even one that asks for a max_lag only afterwards.
[[nodiscard]] bool BeginningMustLast(const StagedStep& staged, const std::string& group);
// Some rank of the group may have the complete step from now on.
void NoteHanded(Stream& stream, StagedStep& staged, std::size_t group);
// Likewise, for a new pin of that consumer. With `opens`, its program is about to be told of the
// step.
void NoteHandedTo(Stream& stream, StagedStep& staged, const Consumer& consumer, bool opens);
// Its program never had the step.
void NoteNotHandedTo(Stream& stream, Step step, const Consumer& consumer);
// After any change to the step's groups or to their releases.
void NoteHolders(State& state, Stream& stream, const StagedStep& staged);
// For a step that leaves the stream, released or not.
void NoteNotHeld(Stream& stream, const StagedStep& staged);

void ForgetSkipsFrom(Lag& lag, Step first);

// Refuses the release of a rank whose group has skipped the step since, as its other ranks cannot
// finish that.
[[nodiscard]] Status CheckNotTakenBack(const std::string& name, const Stream& stream,
                                       const Release& release);

// Those that the group is told of with that step,
[[nodiscard]] std::vector<StepRange> SkippedBefore(const Stream& stream, const std::string& group,
                                                   Step step);
// and those that have no such step yet.
[[nodiscard]] std::vector<StepRange> SkippedSince(const Stream& stream, const std::string& group);

}  // namespace sluice::core
