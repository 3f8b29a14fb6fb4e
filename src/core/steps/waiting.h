// Which steps wait for a subscriber. Only those that name no consumers ever do.
//
// A step begins to wait if no subscription begins at or before it, or if it loses a group that
// would not have skipped it. The wait ends when such a group takes it, or when a new group says
// where it starts, and that is no later. So no monitor frees a backlog unasked.
//
// The stream lists those steps too, so that an export carries their wait.
#pragma once

#include <span>

#include "core/records/state.h"

namespace sluice::core {

// For a new step, or one whose groups have changed.
void ReviewWait(Stream& stream, StagedStep& staged);
// For a subscriber that is about to let go of the step, by leaving.
void NoteLeaving(Stream& stream, const StagedStep& staged, const GroupProgress& group);

// Whether its user has said where it starts.
[[nodiscard]] bool NamesItsStart(const Subscription& terms);
// For a step at or after the start of a new group that has.
void EndWait(Stream& stream, StagedStep& staged);
// Refuses a new group that has not, and that would leave out or might skip a waiting step. It could
// spare those, but not the ones that a running model is still to put.
[[nodiscard]] Status CheckSparesWaiting(const State& state, const Stream& stream,
                                        const std::string& group, const Subscriber& joining);

// For the `steps` that an import will bring with the `record`.
void ImportWaits(Stream& stream, const Stream& record, std::span<const Step> steps);

}  // namespace sluice::core
