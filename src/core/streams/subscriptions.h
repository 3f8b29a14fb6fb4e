// Which groups a step has: those that its declaration names, and then its stream's subscribers.
//
// A subscriber becomes one of the step's groups, so no rule of reading tells the two apart. A step
// that names no consumers, and comes before every subscriber's first, waits for one.
#pragma once

#include "core/rules.h"

namespace sluice::core {

// For a new step.
void FixGroups(State& state, Stream& stream, Buffer& buffer);
// For a new step that the group held when it was exported. The group may have begun it, so it stays
// the group's under any terms.
void KeepForSubscriber(State& state, Stream& stream, Buffer& buffer, const std::string& name);

[[nodiscard]] Status Apply(StreamContext& context, Subscribe& subscribe);
[[nodiscard]] Status Apply(StreamContext& context, const Unsubscribe& unsubscribe);
// Refuses a group that has unsubscribed.
[[nodiscard]] Status CheckNotLeft(const std::string& name, const Stream& stream,
                                  const std::string& group);

// Refuses a caller that has `stated` another number of ranks than its group's. One that has stated
// none gives 0, and is refused once the group has been resized.
[[nodiscard]] Status CheckStatedRanks(const std::string& name, const Stream& stream,
                                      const std::string& group, std::uint32_t stated);
// The same for a release, whose step may be gone.
[[nodiscard]] bool IsOfPresentJob(const StreamContext& context, const Release& release);
// Refuses a release that may be for another part of the step than the rank has now.
[[nodiscard]] Status CheckOfPresentRanks(const StreamContext& context, const Buffer& buffer,
                                         const GroupProgress& group, const Release& release);
// Subscribing ends a group's retirements, so neither may come late and undo the other.
[[nodiscard]] Status NoteRetirement(StreamContext& context, const Retire& retire);

// Once a rewind has discarded the steps from `first` on.
void RewindSubscriptions(Stream& stream, Step first);
// For a stream that goes dormant.
void ForgetWhenChanged(Subscriptions& subscriptions);

// What an export carries.
[[nodiscard]] Subscriptions Portable(const Subscriptions& subscriptions);
[[nodiscard]] bool IsSound(const Subscriptions& portable);
// A group that has subscribed in this cluster keeps its terms, and one that has left stays away.
void ImportSubscriptions(State& state, Stream& stream, const Stream& record, bool took_record);

[[nodiscard]] std::vector<SubscriptionStatus> StatusOfSubscriptions(const State& state,
                                                                    const Stream& stream);

}  // namespace sluice::core
