// Groups that subscribe to a stream, change their terms or leave. See steps/groups.h for their
// steps.
#pragma once

#include "core/rules/rules.h"

namespace sluice::core {

[[nodiscard]] Status Apply(StreamContext& context, Subscribe& subscribe);
[[nodiscard]] Status Apply(StreamContext& context, const Unsubscribe& unsubscribe);

// Refuses a release that may be for another part of the step than the rank has now.
[[nodiscard]] Status CheckOpenedSinceDealt(const StagedStep& staged, const GroupProgress& group,
                                           const Release& release);
// Subscribing ends a group's retirements, so neither may come late and undo the other.
[[nodiscard]] Status NoteRetirement(StreamContext& context, const Retire& retire);

// Once a rewind has discarded the steps from `first` on.
void RewindSubscriptions(Stream& stream, Step first);

// Those that the record has as having left, unless they subscribe here.
void ImportLeavers(Stream& stream, const Stream& record);
// A group that has subscribed in this cluster keeps its terms, and one that has left stays away.
void ImportSubscriptions(State& state, Stream& stream, const Stream& record, bool took_record);

[[nodiscard]] std::vector<SubscriptionStatus> StatusOfSubscriptions(const State& state,
                                                                    const Stream& stream);

}  // namespace sluice::core
