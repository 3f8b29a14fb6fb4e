// The stretch of the log during which replicas differ, and nothing shows which is right.
//
// It begins with the first vote that says so, or with a salvage whose witnesses tie. It ends when a
// voter logs that there is a verdict.
//
// No node answers a call or drops a fragment meanwhile, so nobody depends on the entries between.
// A replica that has missed some of them may therefore do without them. It need not take another's
// snapshot, which may be of the damaged state, in place of what may be the only sound one.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

void NoteVote(Overview& state, const StateHash& vote);
[[nodiscard]] Status Apply(State& state, const EndDispute& end);

// Whether every entry from `state` to `later` is of one dispute.
[[nodiscard]] bool MaySkipTo(const Overview& state, const Overview& later);
// Takes from `later` only what has happened to the log and the nodes since, and nothing of a step.
void SkipTo(State& state, const Overview& later);

}  // namespace sluice::core
