// Which kinds of group still hold a step. steps/skips.h and steps/workers.h have their rules.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

[[nodiscard]] inline bool StillHolds(const GroupProgress& group) { return !group.released.full(); }

// Whether some group that skips nothing has yet to release it, or it waits for a subscriber.
[[nodiscard]] bool IsFirmlyHeld(const StagedStep& staged);
// It is complete, and only groups that may skip hold it.
[[nodiscard]] bool OnlyLags(const StagedStep& staged);
// One of those has begun it too. It lies beside its stream's window, which serves the later steps.
[[nodiscard]] bool HasOwnRoom(const StagedStep& staged);
// None has, so it is never the reason for a refusal.
[[nodiscard]] inline bool MayBeSkipped(const StagedStep& staged) {
  return OnlyLags(staged) && !HasOwnRoom(staged);
}
// Not if it only lags, nor if it is overdue and nobody is bound to give it up.
[[nodiscard]] bool CountsInQueue(const StagedStep& staged);
// How many subscribers may skip, and so need room for a step of their own.
[[nodiscard]] std::uint32_t GroupsThatMaySkip(const Stream& stream);

// These keep the stream's `owed` steps: once a step has its groups, or a group its ranks,
void NoteDealt(Stream& stream, const StagedStep& staged, std::size_t group);
// and once a group may have finished with it, or have left it.
void NoteReleases(Stream& stream, const StagedStep& staged);

// Null unless it is a group of workers.
[[nodiscard]] const Workers* FindWorkers(const Stream& stream, const std::string& group);

[[nodiscard]] Workers* WorkersOf(Stream& stream, const std::string& group);

}  // namespace sluice::core
