#include "core/admission/claims.h"

#include <algorithm>
#include <ranges>

#include "core/admission/room.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

bool MayGoOn(const Stream& stream) {
  return stream.phase() == Phase::kActive || stream.phase() == Phase::kIdle;
}

// An import declares each step before it completes the one before, so it has no more to bring.
bool EndsWithImport(const State& state, const Stream& stream) {
  if (stream.live.empty() || !stream.unfinished.empty() || stream.HasLiveWriter()) return false;
  const Buffer& last = state.buffers.at(stream.live.rbegin()->second);
  return last.origin && last.declared_at == stream.newest.declared_at;
}

// Readers have all the stream's earlier steps open, and may keep them until they have this one.
bool FollowsOpenSteps(const State& state, const Stream& stream, Step step) {
  const auto open = [&](const auto& live) {
    return state.buffers.at(live.second).state() == BufferState::kReading;
  };
  const auto own = stream.live.find(step);
  return own != stream.live.begin() && std::all_of(stream.live.begin(), own, open);
}

// It comes next after the stream's first unfinished step, which may be finished only after it, and
// no unread step comes before the two.
bool IsSecondInWriting(const State& state, const Stream& stream, Step step) {
  const auto own = stream.live.find(step);
  if (own == stream.live.begin()) return false;
  const auto first = std::prev(own);
  return stream.unfinished.contains(first->first) &&
         (first == stream.live.begin() || FollowsOpenSteps(state, stream, first->first));
}

}  // namespace

Claims::Claims(const State& state)
    : state_(state), domains_(LiveDomains(state)), total_(TotalRoom(state)) {
  AddUp();
  if (sum_.step > total_) {
    with_idle_ = false;
    AddUp();
  }
  two_fit_ = 2 * sum_.step <= total_;
}

void Claims::AddUp() {
  sum_ = {};
  for (const Stream& stream : std::views::values(state_.streams)) {
    const Claim claim = Of(stream);
    sum_.step += claim.step;
    sum_.for_one += claim.for_one;
    sum_.for_two += claim.for_two;
    some_unknown_ |= stream.newest.participants == 0 && !stream.closed() && stream.HasLiveWriter();
  }
}

std::int64_t Claims::KeptFor(const Stream& stream) const {
  const Claim claim = Of(stream);
  return two_fit_ ? claim.for_two : claim.for_one;
}

Room Claims::Headroom(const Buffer& buffer) const {
  const Stream& stream = state_.streams.at(buffer.stream);
  std::int64_t others = (two_fit_ ? sum_.for_two : sum_.for_one) - KeptFor(stream);
  // Claims that even an empty cluster could not meet must not shut every backlog out for good.
  const std::int64_t all = EmptyRoom(state_).all;
  if (others > all) others = all - all / 16;
  const std::int64_t step = Of(stream).step;
  if (some_unknown_) others += step;
  // Room for a gap that can never be had beside this step would only keep the stream from flash.
  const bool for_gap = others + 2 * step <= all && HasGapBefore(stream, buffer.step);
  // Claims share the reserve if the rest of memory cannot hold them and this step. Nor may a
  // precaution for a host's loss hold up a step without which its stream may never go on.
  const bool shared = others + step > total_ || FollowsOpenSteps(state_, stream, buffer.step) ||
                      (sum_.step + step > total_ && IsSecondInWriting(state_, stream, buffer.step));
  return {.safe = shared ? 0 : others, .all = others + (for_gap ? step : 0)};
}

Claim Claims::Of(const Stream& stream) const {
  if (!MayGoOn(stream) || (stream.phase() == Phase::kIdle && !with_idle_)) return {};
  if (EndsWithImport(state_, stream)) return {};
  const std::int64_t need = ReservationFor(state_.policy, domains_, stream.newest.expected_bytes,
                                           stream.newest.participants);
  std::int64_t before_gap = 0;
  std::int64_t open = 0;  // Part of that. Its readers may keep it until they have the next.
  std::int64_t after_gap = 0;
  bool gap = false;
  for (const auto& [step, generation] : stream.live) {
    if ((before_gap >= 2 * need && before_gap - open >= need) || after_gap >= need) break;
    gap = gap || FollowsGap(stream, step);
    const Buffer& buffer = state_.buffers.at(generation);
    (gap ? after_gap : before_gap) += HeldBy(buffer);
    if (!gap && buffer.state() == BufferState::kReading) open += HeldBy(buffer);
  }
  const std::int64_t for_one = std::max<std::int64_t>(need - (before_gap - open), 0);
  return {need, for_one, std::max(2 * need - before_gap - std::min(need, after_gap), for_one)};
}

void CountClaim(State& state, Stream& stream) {
  const StepSize size = MayGoOn(stream)
                            ? StepSize{stream.newest.expected_bytes, stream.newest.participants}
                            : StepSize{};
  const StepSize before = std::exchange(stream.claimed.value, size);
  state.claimed->bytes += size.bytes - before.bytes;
  state.claimed->participants += size.participants - before.participants;
}

// A headroom counts no stream's step more than twice, and steps need no less together than apart.
std::int64_t MostHeadroom(const State& state) {
  const auto& [bytes, participants] = state.claimed.value;
  return 2 * ReservationFor(state, bytes, std::min<std::uint64_t>(participants, UINT32_MAX));
}

std::int64_t HeldBy(const Buffer& buffer) {
  std::uint64_t held = buffer.promised_bytes;
  for (const Share& share : std::views::values(buffer.shares)) held += share.resident();
  return static_cast<std::int64_t>(held);
}

}  // namespace sluice::core
