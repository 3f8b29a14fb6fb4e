// A step has one run: two live copies of a model never fill one between them.
//
// A rank that is restarted makes the same calls as a rank of a second copy. Two things tell them
// apart, and the second needs no names.
//
// 1. Their names differ. A launcher's counts only if the launch is large enough to have all of the
//    step's ranks, since a model may be started in parts, and a rank restarted alone.
// 2. The writer that it fenced is alive. The newcomer's puts wait until that one's lease lapses. If
//    it is told of the fence first, the stream has a Clash. That outlasts the first copy, which
//    ends only because it was fenced. A renewal proves nothing, since it may have been on its way.
//
// | The put is from                            | The step has puts of             | The put   |
// |--------------------------------------------|----------------------------------|-----------|
// | A writer whose fenced one may be alive     | Others, or awaits other ranks    | Waits     |
// | Any writer, while such a one may be alive  | Writers that may be another copy | Waits     |
// | Any writer, in a clash                     | Writers that may be another copy | Conflict  |
// | A named run                                | Another, which has a live writer | Waits     |
// | A named run                                | Another, given by the user, that | Conflict  |
// |                                            | has neither died nor been late   |           |
//
// A run that is let into another's step must still repeat that one's puts: see repeats.h.
//
// A script may be named after its batch job. That name counts only against other such names, since
// a script may also put a rank for a program of any name.
#pragma once

#include <string>

#include "core/records/state.h"

namespace sluice::core {

[[nodiscard]] Status CheckRunName(const std::string& name);

// For an open that is about to replace the rank's lease.
void NoteSuccession(State& state, Stream& stream, const SetWriter& open);
// Do nothing unless that writer is in `fenced`. One that has ended counts as dead.
void NoteFencedDead(State& state, Stream& stream, Rank rank, Token token);
void NoteFencedAlive(Stream& stream, Rank rank, Token token);

// For a put of the rank's owner, or one that takes no rank, that would add to the step.
[[nodiscard]] Status CheckOneRun(const Stream& stream, const StagedStep& staged, Rank rank,
                                 const Author& author);
// Whether the put's writer took its rank from one that may be alive, and no names tell them apart.
[[nodiscard]] bool MayBeNamelessCopy(const Stream& stream, const StagedStep& staged, Rank rank,
                                     const Author& author);
// For a step that has just become complete.
[[nodiscard]] Mixing MixingOf(const Authors& authors);
// The name of the put's run, or none if that does not count for the step.
[[nodiscard]] std::string_view RunThatCounts(const Stream& stream, const StagedStep& staged,
                                             Rank rank, const Author& author);
// Before a new put of that run is noted.
void ForgetJobsFor(StagedStep& staged, std::string_view run);
// Once the put has added to the step.
void NoteAuthor(State& state, const Stream& stream, StagedStep& staged, Rank rank,
                const Author& author);
// For a step that has just become complete.
void EndClashIfWon(const State& state, Stream& stream, const StagedStep& complete);

}  // namespace sluice::core
