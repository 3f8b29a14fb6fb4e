#include "core/admission/claims.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "core/admission/awaited.h"
#include "core/admission/promise.h"
#include "core/admission/room.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

constexpr std::uint32_t kMostOpenNoted = 64;

StepSize NextStepOf(const Stream& stream) {
  const StepSize to_come = stream.largest_to_come.value_or(StepSize{});
  return {std::max(stream.newest.expected_bytes, to_come.bytes),
          std::max<std::uint64_t>(stream.newest.participants, to_come.participants)};
}

std::uint32_t StepsAtOnce(const Stream& stream) { return stream.most_open.value_or(2); }

bool HasPinOf(const Buffer& buffer, const Consumer& consumer) {
  const auto pin = buffer.pins.lower_bound({consumer, Token{}});
  return pin != buffer.pins.end() && pin->first.first == consumer;
}

// A producer that is lost may return.
bool MayGoOn(const Stream& stream) { return !stream.closed() && !stream.claim_lapsed; }

// An import declares each step before it completes the one before, so it has no more to bring.
bool EndsWithImport(const State& state, const Stream& stream) {
  if (stream.live.empty() || !stream.unfinished.empty() || stream.HasLiveWriter()) return false;
  const Buffer& last = state.buffers.at(stream.live.rbegin()->second);
  return last.origin && last.declared_at == stream.newest.declared_at;
}

// Its producers may be gone for good, and its claim cannot lapse while it has steps. If they
// return, those steps pass their room on when they are released, unless readers keep them open.
bool LeftByLostProducers(const State& state, const Stream& stream) {
  return stream.phase() == Phase::kProducerLost && !stream.HasLiveWriter() &&
         !stream.live.empty() && !FollowsOpenSteps(state, stream, stream.End());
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

// Until a rank has sealed its first step, little shows how finely that is cut.
std::int64_t ForUnknownCut(const State& state, const Stream& stream) {
  if (stream.live.empty() || stream.freed_steps > 0) return 0;
  if (stream.unfinished.size() < stream.live.size()) return 0;
  const Buffer& first = state.buffers.at(stream.live.begin()->second);
  const bool abandoned = first.expired && first.puts.empty();
  if (!first.reservation || first.sealed.count > 0 || first.origin || abandoned) return 0;
  return static_cast<std::int64_t>(MoreForSmallPuts(state, first));
}

}  // namespace

Claims::Claims(const State& state)
    : state_(state),
      domains_(LiveDomains(state)),
      policy_(PolicyInUse(state)),
      total_(TotalRoom(state)),
      some_awaited_(UnknownStreamIsAwaited(state)) {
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
    sum_.for_more += claim.for_more;
    sum_.for_cut += claim.for_cut;
    some_unknown_ |= stream.newest.participants == 0 && !stream.closed() && stream.HasLiveWriter();
  }
}

std::int64_t Claims::Kept(const Claim& claim) const {
  if (two_fit_) return claim.for_two + std::min(claim.for_more, (total_ - 2 * sum_.step) / 2);
  return claim.for_one + std::min(claim.for_cut, std::max<std::int64_t>(total_ - sum_.step, 0));
}

Room Claims::Headroom(const Buffer& buffer) const {
  const Stream& stream = state_.streams.at(buffer.stream);
  const Claim own = Of(stream);
  // Its stream may never go on without it, so nothing that is only a guess may hold it up.
  const bool follows_open = FollowsOpenSteps(state_, stream, buffer.step);
  const bool second = IsSecondInWriting(state_, stream, buffer.step);
  const bool needed = follows_open || second;
  // A rank that has sealed the first is more likely to be just running ahead.
  const bool runs_ahead =
      second &&
      state_.buffers.at(std::prev(stream.live.find(buffer.step))->second).sealed.count > 0;
  std::int64_t others = Kept({.for_one = sum_.for_one - own.for_one,
                              .for_two = sum_.for_two - own.for_two,
                              .for_more = needed ? 0 : sum_.for_more - own.for_more,
                              .for_cut = needed && !runs_ahead ? 0 : sum_.for_cut - own.for_cut});
  // Claims that even an empty cluster could not meet must not shut every backlog out for good.
  const std::int64_t all = EmptyRoom(state_).all;
  if (others > all) others = all - all / 16;
  const bool one_more_fits = sum_.step + own.step <= total_;
  if (some_unknown_ || (some_awaited_ && one_more_fits && !needed)) others += own.step;
  // Room for a gap that can never be had beside this step would only keep the stream from flash.
  const bool for_gap = others + 2 * own.step <= all && HasGapBefore(stream, buffer.step);
  // Claims share the reserve for a host's loss if the rest of memory cannot hold them and this
  // step.
  const bool shared = others + own.step > total_ || follows_open || (second && !one_more_fits);
  return {.safe = shared ? 0 : others, .all = others + (for_gap ? own.step : 0)};
}

bool Claims::FitsButForBacklogs(const Buffer& buffer, std::int64_t need) const {
  const Stream& stream = state_.streams.at(buffer.stream);
  std::int64_t wanted = sum_.step - Of(stream).step + need;
  for (auto live = stream.live.begin(); live->first < buffer.step; ++live) {
    wanted += HeldBy(state_.buffers.at(live->second));
  }
  return wanted <= total_;
}

std::int64_t Claims::OfStreamsWithNoBacklog() const {
  const auto evicted = [&](Generation generation) {
    return state_.buffers.at(generation).evicted();
  };
  std::int64_t claimed = 0;
  for (const Stream& stream : std::views::values(state_.streams)) {
    if (std::ranges::count_if(std::views::values(stream.live), evicted) <= 1) {
      claimed += Of(stream).for_one;
    }
  }
  return claimed;
}

Claim Claims::Of(const Stream& stream) const {
  if (!MayGoOn(stream) || (stream.phase() == Phase::kIdle && !with_idle_)) return {};
  if (EndsWithImport(state_, stream) || LeftByLostProducers(state_, stream)) return {};
  const auto [bytes, participants] = NextStepOf(stream);
  const std::int64_t need =
      std::max(ReservationFor(policy_, domains_, bytes, participants), TookBefore(stream, bytes));
  const std::int64_t at_once = StepsAtOnce(stream) * need;
  std::int64_t before_gap = 0;
  std::int64_t open = 0;  // Part of that. Its readers may keep it until they have the next.
  std::int64_t after_gap = 0;
  bool gap = false;
  for (const auto& [step, generation] : stream.live) {
    if ((before_gap >= at_once && before_gap - open >= need) || after_gap >= need) break;
    gap = gap || FollowsGap(stream, step);
    const Buffer& buffer = state_.buffers.at(generation);
    (gap ? after_gap : before_gap) += HeldBy(buffer);
    if (!gap && buffer.state() == BufferState::kReading) open += HeldBy(buffer);
  }
  const std::int64_t held = before_gap + std::min(need, after_gap);
  const std::int64_t for_one = std::max<std::int64_t>(need - (before_gap - open), 0);
  const std::int64_t for_two = std::max(2 * need - held, for_one);
  return {need, for_one, for_two, std::max<std::int64_t>(at_once - held - for_two, 0),
          ForUnknownCut(state_, stream)};
}

void NoteOpenSteps(const State& state, Stream& stream, const Consumer& consumer, Step step) {
  std::uint32_t open = 1;
  for (auto live = stream.live.find(step); live != stream.live.begin() && open < kMostOpenNoted;) {
    if (!HasPinOf(state.buffers.at((--live)->second), consumer)) break;
    ++open;
  }
  if (open > StepsAtOnce(stream)) stream.most_open = open;
}

void CountClaim(State& state, Stream& stream) {
  const std::uint64_t pairs = MayGoOn(stream) ? DivideUp(StepsAtOnce(stream), 2) : 0;
  const StepSize step = NextStepOf(stream);
  const std::uint64_t bytes = std::max<std::uint64_t>(step.bytes, TookBefore(stream, step.bytes));
  const StepSize size{pairs * bytes, pairs * step.participants};
  const StepSize before = std::exchange(stream.claimed.value, size);
  state.claimed->bytes += size.bytes - before.bytes;
  state.claimed->participants += size.participants - before.participants;
}

// A headroom has no more than twice what is counted, and steps need no less together than apart.
std::int64_t MostHeadroom(const State& state) {
  const auto& [bytes, participants] = state.claimed.value;
  return 2 * ReservationFor(state, bytes, std::min<std::uint64_t>(participants, UINT32_MAX));
}

std::uint64_t RoomToAdoptEvicted(const State& state, NodeId node) {
  const std::uint64_t kept = state.promised_bytes + Claims(state).OfStreamsWithNoBacklog();
  if (kept == 0) return std::numeric_limits<std::uint64_t>::max();
  return RoomBeside(state, node, kept);
}

std::int64_t HeldBy(const Buffer& buffer) {
  std::uint64_t held = buffer.promised_bytes;
  for (const Share& share : std::views::values(buffer.shares)) held += share.resident();
  return static_cast<std::int64_t>(held);
}

}  // namespace sluice::core
