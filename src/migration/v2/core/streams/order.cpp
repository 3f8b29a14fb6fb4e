#include "migration/v2/core/streams/order.h"

#include <algorithm>
#include <ranges>

namespace sluice::migration::v2 {

bool IsOldest(const State& state, const Buffer& buffer) {
  return state.streams.at(buffer.stream).live.begin()->first == buffer.step;
}

bool FollowsGap(const Stream& stream, Step step) {
  return step > 0 && !stream.live.contains(step - 1) && !stream.freed.Has(step - 1);
}

bool HasGapBefore(const Stream& stream, Step step) {
  return FollowsGap(stream, step) ||
         std::any_of(stream.live.begin(), stream.live.lower_bound(step),
                     [&](const auto& live) { return FollowsGap(stream, live.first); });
}

bool IsDue(const State& state, const Buffer& buffer) {
  if (!IsOldest(state, buffer)) return false;
  const Stream& stream = state.streams.at(buffer.stream);
  const auto released = [](const GroupProgress& group) { return group.released.count > 0; };
  const auto empty = [&](Generation other) { return state.buffers.at(other).puts.empty(); };
  return !FollowsGap(stream, buffer.step) || !buffer.puts.empty() || !buffer.pins.empty() ||
         std::ranges::any_of(buffer.groups, released) ||
         std::ranges::all_of(std::views::values(stream.live), empty);
}

}  // namespace sluice::migration::v2
