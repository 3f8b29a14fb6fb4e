#include "core/admission/admission.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/admission/room.h"
#include "core/budget/metadata_room.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

// Repair, and a step that is read next, may take the room of any buffer that is on flash.
enum class Need : std::uint8_t { kBacklog, kVital };

// Takes the buffer that will be read last out of memory, on the nodes that have it on flash.
bool EvictOne(State& state, Need need) {
  Buffer* victim = nullptr;
  std::pair<bool, bool> best;
  for (auto& [generation, buffer] : state.buffers) {
    const auto shares = std::views::values(buffer.shares);
    const bool offered =
        need == Need::kVital ? buffer.spill_order != 0 : buffer.OfferedForEviction();
    if (!offered || !buffer.MayLeaveMemory() || std::ranges::none_of(shares, &Share::evictable)) {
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
  victim->stays_in_memory = false;
  state.changes->evicted.insert(victim->generation);
  return true;
}

void SetReservation(State& state, Buffer& buffer, std::optional<std::uint64_t> bytes) {
  buffer.reservation = bytes;
  if (bytes) ++buffer.progress;
  state.Reckon(buffer);
  state.Touch(buffer);
}

bool IsUnused(const Buffer& buffer) {
  return buffer.reservation && buffer.puts.empty() && !buffer.complete();
}

// Takes back the newest reservation that holds nothing yet. A stream's oldest step gives way only
// once it has expired, and only to one that has not, or the two would take turns for ever.
bool RevokeOneFor(State& state, const Buffer& claimant) {
  for (auto& [generation, buffer] : std::views::reverse(state.buffers)) {
    if (IsUnused(buffer) && ((buffer.expired && !claimant.expired) || !IsOldest(state, buffer))) {
      SetReservation(state, buffer, std::nullopt);
      return true;
    }
  }
  return false;
}

// The room that other streams' backlogs must leave to a stream.
struct Claim {
  std::int64_t step = 0;     // What one of its steps needs.
  std::int64_t for_one = 0;  // For the step that is read next, beyond what will be freed before.
  std::int64_t for_two = 0;  // For a later step too, which may be written first.
};

Claim ClaimOf(const State& state, const Stream& stream, std::size_t domains) {
  if (stream.closed || !stream.missed.empty()) return {};
  const std::int64_t need =
      ReservationFor(state.policy, domains, stream.expected_bytes, stream.participants);
  std::int64_t before_gap = 0;
  std::int64_t after_gap = 0;
  bool gap = false;
  for (const auto& [step, generation] : stream.live) {
    if (before_gap >= 2 * need || after_gap >= need) break;
    const Buffer& buffer = state.buffers.at(generation);
    std::uint64_t held = buffer.promised_bytes;
    for (const Share& share : std::views::values(buffer.shares)) held += share.resident();
    gap = gap || FollowsGap(stream, step);
    (gap ? after_gap : before_gap) += static_cast<std::int64_t>(held);
  }
  return {need, std::max<std::int64_t>(need - before_gap, 0),
          std::max<std::int64_t>(2 * need - before_gap - std::min(need, after_gap), 0)};
}

struct Claims {
  Claim sum;
  bool two_fit = false;       // Memory holds two steps of every stream.
  bool some_unknown = false;  // Writers have opened a stream, and declared nothing yet.
};

Claims ClaimsOf(const State& state) {
  Claims claims;
  const std::size_t domains = LiveDomains(state);
  for (const Stream& stream : std::views::values(state.streams)) {
    const Claim claim = ClaimOf(state, stream, domains);
    claims.sum.step += claim.step;
    claims.sum.for_one += claim.for_one;
    claims.sum.for_two += claim.for_two;
    claims.some_unknown |=
        stream.participants == 0 && !stream.closed && stream.attached_writers > stream.lost.size();
  }
  claims.two_fit = 2 * claims.sum.step <= TotalRoom(state);
  return claims;
}

// Offers room to the waiting buffers in turn. What it learns from a search of the whole ledger
// holds for the rest of them, so thousands may wait at little cost.
class Round {
 public:
  explicit Round(State& state) : state_(state) {}

  bool AdmitDue(Buffer& buffer) {
    const std::int64_t need = ReservationFor(state_, buffer);
    while (FreeRoom(state_).all < need) {
      if (!Evict(Need::kVital) && !RevokeFor(buffer)) return false;
    }
    // Newer steps that were only declared must not fill the room of one that may come before.
    const Stream& own = state_.streams.at(buffer.stream);
    if (FollowsGap(own, buffer.step)) {
      for (const Generation generation : std::views::values(own.live)) {
        Buffer& newer = state_.buffers.at(generation);
        if (IsUnused(newer)) SetReservation(state_, newer, std::nullopt);
      }
    }
    SetReservation(state_, buffer, need);
    return true;
  }

  bool AdmitBacklog(Buffer& buffer) {
    if (OverQueueLimit(state_, buffer) || !HasMetadataRoomToFill(state_, buffer)) return false;
    const std::int64_t need = ReservationFor(state_, buffer);
    for (Room room = FreeRoom(state_); room.safe < need || room.all < need + Headroom(buffer);
         room = FreeRoom(state_)) {
      if (!Evict(Need::kBacklog)) return false;
    }
    SetReservation(state_, buffer, need);
    claims_.reset();
    return true;
  }

 private:
  // Vital needs come first in a round, and a search that fails for one would fail for a backlog.
  bool Evict(Need need) {
    may_evict_ = may_evict_ && EvictOne(state_, need);
    if (may_evict_) claims_.reset();
    return may_evict_;
  }

  bool RevokeFor(const Buffer& claimant) {
    bool& may_revoke = claimant.expired ? may_revoke_for_expired_ : may_revoke_;
    may_revoke = may_revoke && RevokeOneFor(state_, claimant);
    return may_revoke;
  }

  // The room that a backlog must leave for steps that would come before it.
  std::int64_t Headroom(const Buffer& buffer) {
    if (!claims_) claims_ = ClaimsOf(state_);
    const Stream& stream = state_.streams.at(buffer.stream);
    const Claim own = ClaimOf(state_, stream, LiveDomains(state_));
    const auto owed = claims_->two_fit ? &Claim::for_two : &Claim::for_one;
    return claims_->sum.*owed - own.*owed + (HasGapBefore(stream, buffer.step) ? own.step : 0) +
           (claims_->some_unknown ? own.step : 0);
  }

  State& state_;
  bool may_evict_ = true;
  bool may_revoke_ = true;
  bool may_revoke_for_expired_ = true;
  std::optional<Claims> claims_;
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
  RelieveShortages(state);
  while (RepairIsCramped(state) && EvictOne(state, Need::kVital)) {
  }
  for (bool admitted = true; admitted;) {
    admitted = false;
    const std::vector<Buffer*> line = NextInLine(state);
    Round round(state);
    bool due_waits = false;
    for (Buffer* buffer : line) {
      // An expired step would only lose the room again to the one that waits, without end.
      if (!IsDue(state, *buffer) || (due_waits && buffer->expired)) continue;
      (round.AdmitDue(*buffer) ? admitted : due_waits) = true;
    }
    if (admitted || due_waits) continue;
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
  if (buffer.short_of && oldest == buffer.step) {
    return "the ledger is full; release other steps, or raise the nodes' --ledger-memory";
  }
  if (OverQueueLimit(state, buffer)) {
    return fmt::format("the queue limit of {} is reached; step {} must be released first",
                       buffer.declaration().queue_limit, oldest);
  }
  if (buffer.short_of || (oldest != buffer.step && !HasMetadataRoomToFill(state, buffer))) {
    return fmt::format("the ledger is full; step {} must be released first", oldest);
  }
  if (oldest == buffer.step && !IsDue(state, buffer)) {
    return "later steps fill memory, and the rest is kept for the step that a reader opens";
  }
  const std::int64_t need = ReservationFor(state, buffer);
  const std::int64_t free = std::max<std::int64_t>(FreeRoom(state).safe, 0);
  const std::string holder = oldest == buffer.step
                                 ? "other streams hold the rest, or nodes are down"
                                 : fmt::format("the oldest unreleased step is {}", oldest);
  return fmt::format("it needs {} of memory and {} is free{}; {}", FormatSize(need),
                     FormatSize(free), need <= free ? ", but kept for steps that come first" : "",
                     holder);
}

}  // namespace sluice::core
