#include "core/admission.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/buffers.h"
#include "core/room.h"

namespace sluice::core {
namespace {

bool IsOldest(const State& state, const Buffer& buffer) {
  return state.streams.at(buffer.stream).live.begin()->first == buffer.step;
}

// Takes the buffer that will be read last out of memory, on the nodes that have it on flash.
bool EvictOne(State& state) {
  Buffer* victim = nullptr;
  std::pair<bool, bool> best;
  for (auto& [generation, buffer] : state.buffers) {
    const auto shares = std::views::values(buffer.shares);
    const auto on_both = [](const Share& share) { return share.spilled > share.evicted; };
    if (buffer.spill_order == 0 || !buffer.MayLeaveMemory() ||
        std::ranges::none_of(shares, on_both)) {
      continue;
    }
    // Stripes need room on nearly every node, so half a buffer is of little use. An incomplete
    // buffer may never be read at all.
    const auto copied = [](const Share& share) { return share.spilled == share.bytes; };
    const std::pair merit(std::ranges::all_of(shares, copied), !buffer.complete());
    if (merit >= best) std::tie(victim, best) = std::pair(&buffer, merit);
  }
  if (victim == nullptr) return false;
  for (const auto& [node, share] : victim->shares) {
    state.SetShare(*victim, node, {share.bytes, share.spilled, share.spilled});
  }
  state.changes->evicted.insert(victim->generation);
  return true;
}

// Takes back the newest reservation that holds nothing yet and is not its stream's oldest.
bool RevokeOne(State& state) {
  for (auto& [generation, buffer] : std::views::reverse(state.buffers)) {
    if (buffer.reservation && buffer.puts.empty() && !buffer.complete() &&
        !IsOldest(state, buffer)) {
      buffer.reservation.reset();
      state.Touch(buffer);
      return true;
    }
  }
  return false;
}

void Reserve(State& state, Buffer& buffer, std::int64_t bytes) {
  buffer.reservation = bytes;
  ++buffer.progress;
  state.Touch(buffer);
}

bool AdmitOldest(State& state, Buffer& buffer) {
  const std::int64_t need = ReservationFor(state, buffer);
  while (FreeRoom(state).all < need) {
    if (!EvictOne(state) && !RevokeOne(state)) return false;
  }
  Reserve(state, buffer, need);
  return true;
}

// Whether a step older than this one could still turn up. Streams count from 0 or from 1.
bool HasGapBefore(const Stream& stream, Step step) {
  std::optional<Step> previous;
  for (const Step live : std::views::keys(stream.live)) {
    if (live > step) break;
    if (live > 1 && previous != live - 1 && !stream.freed.Has(live - 1)) return true;
    previous = live;
  }
  return false;
}

// The room that a backlog must leave for steps that would come before it.
std::int64_t Headroom(const State& state, const Buffer& buffer) {
  std::int64_t bytes = 0;
  for (const auto& [name, stream] : state.streams) {
    const bool expected = name == buffer.stream
                              ? HasGapBefore(stream, buffer.step)
                              : stream.live.empty() && !stream.closed && stream.lost.empty();
    if (expected) bytes += ReservationFor(state, stream.expected_bytes, stream.participants);
  }
  return bytes;
}

bool AdmitBacklog(State& state, Buffer& buffer) {
  if (OverQueueLimit(state, buffer) || state.metadata_bytes > MetadataBudget(state)) return false;
  const std::int64_t need = ReservationFor(state, buffer);
  const std::int64_t headroom = Headroom(state, buffer);
  for (Room room = FreeRoom(state); room.safe < need || room.all < need + headroom;
       room = FreeRoom(state)) {
    if (!EvictOne(state)) return false;
  }
  Reserve(state, buffer, need);
  return true;
}

// Each stream's first waiting buffer, the longest-waiting first.
std::vector<Buffer*> NextInLine(State& state) {
  std::map<std::string_view, Buffer*> by_stream;
  for (auto& [generation, buffer] : state.buffers) {
    if (buffer.reservation || buffer.complete()) continue;
    Buffer*& first = by_stream[buffer.stream];
    if (first == nullptr || buffer.step < first->step) first = &buffer;
  }
  std::vector<Buffer*> line;
  for (const auto& [stream, buffer] : by_stream) line.push_back(buffer);
  std::ranges::sort(line, {}, &Buffer::generation);
  return line;
}

}  // namespace

void Admit(State& state) {
  while (RepairIsCramped(state) && EvictOne(state)) {
  }
  for (bool admitted = true; admitted;) {
    admitted = false;
    const std::vector<Buffer*> line = NextInLine(state);
    bool oldest_waits = false;
    for (Buffer* buffer : line) {
      if (!IsOldest(state, *buffer)) continue;
      (AdmitOldest(state, *buffer) ? admitted : oldest_waits) = true;
    }
    if (admitted || oldest_waits) continue;
    for (Buffer* buffer : line) admitted = AdmitBacklog(state, *buffer) || admitted;
  }
}

bool OverQueueLimit(const State& state, const Buffer& buffer) {
  const std::uint32_t limit = buffer.declaration().queue_limit;
  const auto& live = state.streams.at(buffer.stream).live;
  return limit > 0 && live.size() > limit && std::next(live.begin(), limit)->first <= buffer.step;
}

std::string WhyWaiting(const State& state, const Buffer& buffer) {
  const Step oldest = state.streams.at(buffer.stream).live.begin()->first;
  if (OverQueueLimit(state, buffer)) {
    return fmt::format("the queue limit of {} is reached; step {} must be released first",
                       buffer.declaration().queue_limit, oldest);
  }
  if (oldest != buffer.step && state.metadata_bytes > MetadataBudget(state)) {
    return fmt::format("the ledger is full; step {} must be released first", oldest);
  }
  const std::string holder = oldest == buffer.step
                                 ? "other streams hold the rest, or nodes are down"
                                 : fmt::format("the oldest unreleased step is {}", oldest);
  return fmt::format("it needs {} of memory and {} is free; {}",
                     FormatSize(ReservationFor(state, buffer)),
                     FormatSize(std::max<std::int64_t>(FreeRoom(state).safe, 0)), holder);
}

}  // namespace sluice::core
