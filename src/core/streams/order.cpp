#include "core/streams/order.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "core/streams/holders.h"

namespace sluice::core {

const StagedStep* OldestInWindow(const State& state, const Stream& stream) {
  for (const Generation generation : std::views::values(stream.steps.live)) {
    if (const StagedStep& staged = state.steps.at(generation); !HasOwnRoom(staged)) return &staged;
  }
  return nullptr;
}

bool IsOldest(const State& state, const StagedStep& staged) {
  return OldestInWindow(state, state.streams.at(staged.stream)) == &staged;
}

bool FollowsGap(const Stream& stream, Step step) {
  return step > 0 && !stream.steps.live.contains(step - 1) && !stream.history.freed.Has(step - 1);
}

bool HasGapBefore(const Stream& stream, Step step) {
  if (FollowsGap(stream, step)) return true;
  if (stream.steps.live.empty() || stream.steps.live.begin()->first >= step) return false;
  // A long backlog is usually numbered in ones, and then takes no walk.
  const Step first = stream.steps.live.begin()->first;
  if (stream.steps.live.rbegin()->first - first < stream.steps.live.size())
    return FollowsGap(stream, first);
  return std::any_of(stream.steps.live.begin(), stream.steps.live.lower_bound(step),
                     [&](const auto& live) { return FollowsGap(stream, live.first); });
}

bool FollowsOpenSteps(const State& state, const Stream& stream, Step step) {
  const auto open = [&](const auto& live) {
    return state.steps.at(live.second).state() == BufferState::kReading;
  };
  const auto own = stream.steps.live.lower_bound(step);
  return own != stream.steps.live.begin() && std::all_of(stream.steps.live.begin(), own, open);
}

bool IsDue(const State& state, const StagedStep& staged) {
  if (!IsOldest(state, staged)) return false;
  const Stream& stream = state.streams.at(staged.stream);
  const auto released = [](const GroupProgress& group) { return group.released.count > 0; };
  const auto empty = [&](Generation other) {
    const StagedStep& one = state.steps.at(other);
    return one.put_count() == 0 || HasOwnRoom(one);
  };
  return !FollowsGap(stream, staged.step) || staged.put_count() > 0 || !staged.opens.pins.empty() ||
         staged.opens.awaited || std::ranges::any_of(staged.holders.groups, released) ||
         std::ranges::all_of(std::views::values(stream.steps.live), empty);
}

bool IsNeeded(const State& state, const Stream& stream, Step step) {
  std::uint32_t earlier = 0;
  bool all_open = true;
  for (const auto& [number, generation] : stream.steps.live) {
    if (number >= step) break;
    const StagedStep& staged = state.steps.at(generation);
    if (HasOwnRoom(staged)) continue;
    all_open = all_open && staged.state() == BufferState::kReading;
    if (++earlier >= stream.room.open_steps && !all_open) return false;
  }
  if (earlier == 0) {
    const StagedStep* staged = state.FindLive(stream, step);
    if (staged == nullptr || IsDue(state, *staged)) return true;
  } else if (all_open) {
    return true;
  }
  // Otherwise every step of a stream that is written backwards would lie in its window.
  return stream.room.open_steps > 0 &&
         (stream.disk.out_of_order_at == 0 || !HasGapBefore(stream, step));
}

bool RunsAhead(const State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  if (stream.steps.unfinished.empty()) return false;
  const StagedStep& first = *state.FindLive(stream, *stream.steps.unfinished.begin());
  if (first.step >= staged.step || first.sealed.count == 0) return false;
  std::map<SessionId, bool> has_sealed;
  bool takes_turns = false;
  std::uint32_t unopened = first.sealed.absent();
  stream.writers.leases.ForEachAttached([&](Rank rank, const auto& /*lease*/, SessionId session) {
    if (rank >= first.declaration().participants) return;
    const bool sealed = first.sealed.Has(rank);
    if (!sealed) --unopened;
    takes_turns = takes_turns || has_sealed.try_emplace(session, sealed).first->second != sealed;
  });
  return !takes_turns && (unopened == 0 || !first.fill.expired);
}

bool IsNewcomer(const State& state, const Stream& stream) {
  const auto began = [&](Generation generation) {
    const StagedStep& staged = state.steps.at(generation);
    return staged.room.reservation || staged.put_count() > 0;
  };
  return stream.history.freed_steps == 0 &&
         std::ranges::none_of(std::views::values(stream.steps.live), began);
}

}  // namespace sluice::core
