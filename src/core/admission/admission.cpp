#include "core/admission/admission.h"

#include <algorithm>
#include <ranges>

#include "core/admission/claims.h"
#include "core/admission/line.h"
#include "core/admission/promise.h"
#include "core/admission/room.h"
#include "core/admission/shortfall.h"
#include "core/admission/victims.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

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

// What a cluster holds depends on the order in which it came: a stream that begins last has its
// first step in the reserve for a host's loss. An import puts that step first, so its last ones go
// there.
bool RestoresFullCluster(const State& state, const Buffer& buffer, std::int64_t need) {
  const auto flash_is_full = [&](const Node& node) {
    return TakesPuts(node.state()) && !HasFlashFor(node, need);
  };
  return buffer.origin && buffer.origin->export_may_fit &&
         std::ranges::any_of(state.nodes, flash_is_full);
}

// Offers room to the waiting buffers in turn. What it learns from a search of the whole ledger
// holds for the rest of them, so thousands may wait at little cost.
class Round {
 public:
  Round(State& state, Victims& vital, Victims& offered)
      : state_(state), vital_(vital), offered_(offered) {}

  bool AdmitDue(Buffer& buffer) {
    if (IsSuspended(buffer)) return false;
    const std::int64_t need = RoomToAdmit(state_, buffer);
    if (WithLoan(buffer, need, &Round::FindRoomForDue)) return true;
    // It does without its margin for a host's loss, if that is all it lacks.
    const std::int64_t least = RoomWithNoFurtherLoss(state_, buffer);
    return least < need && need == ReservationFor(state_, buffer) &&
           least <= FreeRoom(state_).all - BytesToBringOver(state_) &&
           WithLoan(buffer, least, &Round::FindRoomForDue);
  }
  bool AdmitBacklog(Buffer& buffer) {
    return !IsSuspended(buffer) &&
           WithLoan(buffer, RoomToAdmit(state_, buffer), &Round::FindRoomForBacklog);
  }

 private:
  // A step's records and its fragments are admitted together, or neither is.
  bool WithLoan(Buffer& buffer, std::int64_t need,
                bool (Round::*find_room)(Buffer&, std::int64_t)) {
    const std::uint64_t before = state_.loan_bytes;
    SetLoan(state_, LoanToFill(state_, buffer, need));
    raised_loan_ = state_.loan_bytes > before;
    if (!(this->*find_room)(buffer, need)) {
      SetLoan(state_, std::min(before, state_.loan_bytes));
      return false;
    }
    SetReservation(state_, buffer, need);
    state_.PromiseMetadata(buffer, MetadataToFill(state_, buffer));
    claims_.reset();
    return true;
  }

  [[nodiscard]] bool Uncovered() const { return raised_loan_ && !LoanIsCovered(state_); }

  bool FindRoomForDue(Buffer& buffer, std::int64_t need) {
    while (FreeRoom(state_).all < need || Uncovered()) {
      claims_.reset();
      if (!vital_.EvictOne() && !RevokeFor(buffer)) return false;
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
    const auto fits = [&] {
      const Room room = FreeRoom(state_, need);
      return room.safe >= need && LeavesHeadroom(buffer, {room.safe - need, room.all - need}) &&
             !Uncovered();
    };
    // An eviction can only raise a claim, so the claims are added up again only when it may fit.
    while (!fits()) {
      if (!offered_.EvictOne()) return FitsInReserve(buffer, need);
      while (!fits() && offered_.EvictOne()) {
      }
      claims_.reset();
    }
    return true;
  }

  // The step after those that readers have open may be needed as an oldest one is. So if backlogs
  // have taken its room, it too may have the reserve for a host's loss, but for what repair awaits.
  bool FitsInReserve(const Buffer& buffer, std::int64_t need) {
    const bool restores = RestoresFullCluster(state_, buffer, need);
    if (!restores && !FollowsOpenSteps(state_, state_.streams.at(buffer.stream), buffer.step)) {
      return false;
    }
    const std::int64_t spare = FreeRoom(state_).all - BytesToBringOver(state_) - need;
    return spare >= 0 && !Uncovered() && (restores || claims().FitsButForBacklogs(buffer, need)) &&
           spare >= claims().Headroom(buffer).all;
  }

  const Claims& claims() { return claims_ ? *claims_ : claims_.emplace(state_); }

  bool RevokeFor(const Buffer& claimant) {
    bool& may_revoke = claimant.expired ? may_revoke_for_expired_ : may_revoke_;
    may_revoke = may_revoke && RevokeOneFor(state_, claimant);
    return may_revoke;
  }

  // Whether `spare` is enough for what would come before a backlog's buffer.
  bool LeavesHeadroom(const Buffer& buffer, const Room& spare) {
    if (spare.all < RoomToReadAhead(state_, state_.streams.at(buffer.stream))) return false;
    if (spare.safe >= MostHeadroom(state_)) return true;
    const Room headroom = claims().Headroom(buffer);
    return spare.safe >= headroom.safe && spare.all >= headroom.all;
  }

  State& state_;
  Victims& vital_;
  Victims& offered_;
  bool raised_loan_ = false;
  bool may_revoke_ = true;
  bool may_revoke_for_expired_ = true;
  std::optional<Claims> claims_;
};

}  // namespace

bool RoomIsVital(const State& state) {
  return RepairIsCramped(state) || Overpromised(state) || AwaitsLoan(state);
}

void Admit(State& state) {
  RelieveShortages(state);
  Victims vital(state, Need::kVital);
  Victims offered(state, Need::kBacklog);
  while (AwaitsLoan(state) && vital.EvictOne()) RelieveShortages(state);
  while (RepairIsCramped(state) && vital.EvictOne()) {
  }
  for (bool admitted = true; admitted;) {
    admitted = ShareOutShortfall(state, vital);
    std::vector<Buffer*> line = InLine(state);
    // One that needs more nodes must hold nobody up, and nothing is evicted for it.
    const std::int64_t most = line.empty() ? 0 : EmptyLiveRoom(state).all;
    std::erase_if(line, [&](const Buffer* buffer) {
      return IsDue(state, *buffer) && LeastRoomFor(state, *buffer) > most;
    });
    Round round(state, vital, offered);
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

}  // namespace sluice::core
