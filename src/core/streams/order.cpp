#include "core/streams/order.h"

#include <algorithm>
#include <ranges>

#include "core/streams/skips.h"

namespace sluice::core {

const Buffer* OldestInWindow(const State& state, const Stream& stream) {
  for (const Generation generation : std::views::values(stream.live)) {
    if (const Buffer& buffer = state.buffers.at(generation); !HasOwnRoom(buffer)) return &buffer;
  }
  return nullptr;
}

bool IsOldest(const State& state, const Buffer& buffer) {
  return OldestInWindow(state, state.streams.at(buffer.stream)) == &buffer;
}

bool FollowsGap(const Stream& stream, Step step) {
  return step > 0 && !stream.live.contains(step - 1) && !stream.freed.Has(step - 1);
}

bool HasGapBefore(const Stream& stream, Step step) {
  if (FollowsGap(stream, step)) return true;
  if (stream.live.empty() || stream.live.begin()->first >= step) return false;
  // A long backlog is usually numbered in ones, and then takes no walk.
  const Step first = stream.live.begin()->first;
  if (stream.live.rbegin()->first - first < stream.live.size()) return FollowsGap(stream, first);
  return std::any_of(stream.live.begin(), stream.live.lower_bound(step),
                     [&](const auto& live) { return FollowsGap(stream, live.first); });
}

bool FollowsOpenSteps(const State& state, const Stream& stream, Step step) {
  const auto open = [&](const auto& live) {
    return state.buffers.at(live.second).state() == BufferState::kReading;
  };
  const auto own = stream.live.lower_bound(step);
  return own != stream.live.begin() && std::all_of(stream.live.begin(), own, open);
}

bool IsDue(const State& state, const Buffer& buffer) {
  if (!IsOldest(state, buffer)) return false;
  const Stream& stream = state.streams.at(buffer.stream);
  const auto released = [](const GroupProgress& group) { return group.released.count > 0; };
  const auto empty = [&](Generation other) {
    const Buffer& one = state.buffers.at(other);
    return one.put_count() == 0 || HasOwnRoom(one);
  };
  return !FollowsGap(stream, buffer.step) || buffer.put_count() > 0 || !buffer.pins.empty() ||
         std::ranges::any_of(buffer.groups, released) ||
         std::ranges::all_of(std::views::values(stream.live), empty);
}

}  // namespace sluice::core
