// Which groups a step has: those that its declaration names, and then its stream's subscribers.
//
// A subscriber becomes one of the step's groups, so no rule of reading tells the two apart.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

[[nodiscard]] bool Wants(const Subscriber& subscriber, const StagedStep& staged);

// For a step that a writer is about to declare. A group that gave no first step is owed every such
// step, whatever its number.
void ExtendSubscriptionsTo(State& state, Stream& stream, Step step);
// For a new step.
void FixGroups(State& state, Stream& stream, StagedStep& staged);
// For a new step that the group held when it was exported. The group may have begun it, so it stays
// the group's under any terms.
void KeepForSubscriber(State& state, Stream& stream, StagedStep& staged, const std::string& name);

// For the live steps, after the group has joined, changed its terms or left. With `ends_waits`,
// no step from its first on goes on waiting for another subscriber: see waiting.h.
void DealAgain(State& state, Stream& stream, const std::string& name, bool ends_waits = false);

}  // namespace sluice::core
