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

void SetReservation(State& state, Buffer& buffer, std::optional<std::uint64_t> bytes) {
  buffer.reservation = bytes;
  if (bytes) ++buffer.progress;
  state.Reckon(buffer);
  state.Touch(buffer);
}

// Takes back the newest reservation that holds nothing yet. A stream's oldest step gives way only
// once it has expired, and only to one that has not, or the two would take turns for ever.
bool RevokeOneFor(State& state, const Buffer& claimant) {
  for (auto& [generation, buffer] : std::views::reverse(state.buffers)) {
    if (buffer.reservation && buffer.puts.empty() && !buffer.complete() &&
        ((buffer.expired && !claimant.expired) || !IsOldest(state, buffer))) {
      SetReservation(state, buffer, std::nullopt);
      return true;
    }
  }
  return false;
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

// What the stream's next step needs, beyond the memory that its live steps will give back.
std::int64_t OwedTo(const State& state, const Stream& stream, std::size_t domains) {
  if (stream.closed || !stream.lost.empty()) return 0;
  std::int64_t owed =
      ReservationFor(state.policy, domains, stream.expected_bytes, stream.participants);
  for (const Generation generation : std::views::values(stream.live)) {
    const Buffer& buffer = state.buffers.at(generation);
    std::uint64_t held = buffer.promised_bytes;
    for (const Share& share : std::views::values(buffer.shares)) held += share.resident();
    owed -= static_cast<std::int64_t>(held);
    if (owed <= 0) return 0;
  }
  return owed;
}

// Offers room to the waiting buffers in turn. What it learns from a search of the whole ledger
// holds for the rest of them, so thousands may wait at little cost.
class Round {
 public:
  explicit Round(State& state) : state_(state) {}

  bool AdmitOldest(Buffer& buffer) {
    const std::int64_t need = ReservationFor(state_, buffer);
    while (FreeRoom(state_).all < need) {
      if (!Evict() && !RevokeFor(buffer)) return false;
    }
    SetReservation(state_, buffer, need);
    return true;
  }

  bool AdmitBacklog(Buffer& buffer) {
    if (OverQueueLimit(state_, buffer) || state_.metadata_bytes > MetadataBudget(state_)) {
      return false;
    }
    const std::int64_t need = ReservationFor(state_, buffer);
    for (Room room = FreeRoom(state_); room.safe < need || room.all < need + Headroom(buffer);
         room = FreeRoom(state_)) {
      if (!Evict()) return false;
    }
    SetReservation(state_, buffer, need);
    owed_to_all_.reset();
    return true;
  }

 private:
  bool Evict() {
    may_evict_ = may_evict_ && EvictOne(state_);
    if (may_evict_) owed_to_all_.reset();
    return may_evict_;
  }

  bool RevokeFor(const Buffer& claimant) {
    bool& may_revoke = claimant.expired ? may_revoke_for_expired_ : may_revoke_;
    may_revoke = may_revoke && RevokeOneFor(state_, claimant);
    return may_revoke;
  }

  // The room that a backlog must leave for steps that would come before it.
  std::int64_t Headroom(const Buffer& buffer) {
    const std::size_t domains = LiveDomains(state_);
    if (!owed_to_all_) {
      owed_to_all_ = 0;
      for (const auto& [name, stream] : state_.streams) {
        *owed_to_all_ += OwedTo(state_, stream, domains);
      }
    }
    const Stream& own = state_.streams.at(buffer.stream);
    const std::int64_t for_gap = HasGapBefore(own, buffer.step)
                                     ? ReservationFor(state_, own.expected_bytes, own.participants)
                                     : 0;
    return *owed_to_all_ - OwedTo(state_, own, domains) + for_gap;
  }

  State& state_;
  bool may_evict_ = true;
  bool may_revoke_ = true;
  bool may_revoke_for_expired_ = true;
  std::optional<std::int64_t> owed_to_all_;
};

// Each stream's first waiting buffer, the longest-waiting first, but expired ones last.
std::vector<Buffer*> NextInLine(State& state) {
  std::map<std::string_view, Buffer*> by_stream;
  for (const Generation generation : state.waiting) {
    Buffer& buffer = state.buffers.at(generation);
    Buffer*& first = by_stream[buffer.stream];
    if (first == nullptr || buffer.step < first->step) first = &buffer;
  }
  std::vector<Buffer*> line;
  for (const auto& [stream, buffer] : by_stream) line.push_back(buffer);
  std::ranges::sort(line, {}, [](const Buffer* buffer) {
    return std::pair(buffer->expired, buffer->generation);
  });
  return line;
}

}  // namespace

void Admit(State& state) {
  while (RepairIsCramped(state) && EvictOne(state)) {
  }
  for (bool admitted = true; admitted;) {
    admitted = false;
    const std::vector<Buffer*> line = NextInLine(state);
    Round round(state);
    bool oldest_waits = false;
    for (Buffer* buffer : line) {
      // An expired step would only lose the room again to the one that waits, without end.
      if (!IsOldest(state, *buffer) || (oldest_waits && buffer->expired)) continue;
      (round.AdmitOldest(*buffer) ? admitted : oldest_waits) = true;
    }
    if (admitted || oldest_waits) continue;
    for (Buffer* buffer : line) admitted = round.AdmitBacklog(*buffer) || admitted;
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
