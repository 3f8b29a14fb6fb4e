#include "migration/v2/core/admission/admission.h"

#include <algorithm>
#include <ranges>

#include "migration/v2/core/admission/claims.h"
#include "migration/v2/core/admission/line.h"
#include "migration/v2/core/admission/room.h"
#include "migration/v2/core/budget/loan.h"
#include "migration/v2/core/budget/metadata_room.h"
#include "migration/v2/core/streams/order.h"

namespace sluice::migration::v2 {
namespace {

// Repair, and a step that is read next, may take the room of any buffer that is on flash.
enum class Need : std::uint8_t { kBacklog, kVital };

// Takes the buffer that will be read last out of memory, on the nodes that have it on flash.
bool EvictOne(State& state, Need need) {
  Buffer* victim = nullptr;
  std::tuple<bool, bool, bool> best;
  for (auto& [generation, buffer] : state.buffers) {
    const auto shares = std::views::values(buffer.shares);
    const bool offered =
        need == Need::kVital ? buffer.spill_order != 0 : buffer.OfferedForEviction();
    if (!offered || !buffer.MayLeaveMemory() || buffer.lasting_from > state.on_disk ||
        std::ranges::none_of(shares, &Share::evictable)) {
      continue;
    }
    // Stripes need room on nearly every node, so half a buffer is of little use. An incomplete
    // buffer may never be read at all, and one that some nodes have evicted is slow to read anyway.
    const auto copied = [](const Share& share) { return share.spilled == share.bytes; };
    const std::tuple merit(std::ranges::all_of(shares, copied), !buffer.complete(),
                           buffer.evicted());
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
  UpdateLine(state, state.streams.at(buffer.stream));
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

// Once readers have got as far as an evicted step, the nodes need free room to fetch one while they
// work on another. A cluster that holds under three steps cannot spare it.
std::int64_t RoomToReadAhead(const State& state, const Stream& stream) {
  const Buffer& oldest = state.buffers.at(stream.live.begin()->second);
  if (stream.freed_steps == 0 || !oldest.lasting() || !oldest.evicted()) return 0;
  const auto bytes = static_cast<std::int64_t>(oldest.written_bytes);
  return 3 * bytes < EmptyRoom(state).all ? bytes : 0;
}

// Offers room to the waiting buffers in turn. What it learns from a search of the whole ledger
// holds for the rest of them, so thousands may wait at little cost.
class Round {
 public:
  explicit Round(State& state) : state_(state) {}

  bool AdmitDue(Buffer& buffer) { return WithLoan(buffer, &Round::FindRoomForDue); }
  bool AdmitBacklog(Buffer& buffer) { return WithLoan(buffer, &Round::FindRoomForBacklog); }

 private:
  // A step's records and its fragments are admitted together, or neither is.
  bool WithLoan(Buffer& buffer, bool (Round::*find_room)(Buffer&, std::int64_t)) {
    const std::int64_t need = ReservationFor(state_, buffer);
    const std::uint64_t before = state_.loan_bytes;
    SetLoan(state_, LoanToFill(state_, buffer, need));
    raised_loan_ = state_.loan_bytes > before;
    if (!(this->*find_room)(buffer, need)) {
      SetLoan(state_, std::min(before, state_.loan_bytes));
      return false;
    }
    SetReservation(state_, buffer, need);
    claims_.reset();
    return true;
  }

  [[nodiscard]] bool Uncovered() const { return raised_loan_ && !LoanIsCovered(state_); }

  bool FindRoomForDue(Buffer& buffer, std::int64_t need) {
    while (FreeRoom(state_).all < need || Uncovered()) {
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
    return true;
  }

  bool FindRoomForBacklog(Buffer& buffer, std::int64_t need) {
    if (!HasMetadataRoomToFill(state_, buffer)) return false;
    for (Room room = FreeRoom(state_);
         room.safe < need || !LeavesHeadroom(buffer, room.all - need) || Uncovered();
         room = FreeRoom(state_)) {
      if (!Evict(Need::kBacklog)) return false;
    }
    return true;
  }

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

  // Whether `spare` is enough for what would come before a backlog's buffer.
  bool LeavesHeadroom(const Buffer& buffer, std::int64_t spare) {
    if (spare < RoomToReadAhead(state_, state_.streams.at(buffer.stream))) return false;
    if (spare >= MostHeadroom(state_)) return true;
    if (!claims_) claims_.emplace(state_);
    return spare >= claims_->Headroom(buffer);
  }

  State& state_;
  bool raised_loan_ = false;
  bool may_evict_ = true;
  bool may_revoke_ = true;
  bool may_revoke_for_expired_ = true;
  std::optional<Claims> claims_;
};

}  // namespace

void Admit(State& state) {
  RelieveShortages(state);
  while (RepairIsCramped(state) && EvictOne(state, Need::kVital)) {
  }
  for (bool admitted = true; admitted;) {
    admitted = false;
    const std::vector<Buffer*> line = InLine(state);
    Round round(state);
    bool due_waits = false;
    for (Buffer* buffer : line) {
      // An expired step would only lose the room again to the one that waits, without end.
      if (!IsDue(state, *buffer) || (due_waits && buffer->expired)) continue;
      if (round.AdmitDue(*buffer)) {
        admitted = true;
      } else {
        due_waits = true;
      }
    }
    if (admitted || due_waits) continue;
    for (Buffer* buffer : line) admitted = round.AdmitBacklog(*buffer) || admitted;
  }
}

}  // namespace sluice::migration::v2
