#include "core/admission/admission.h"

#include <algorithm>
#include <ranges>

#include "core/admission/grants.h"
#include "core/admission/line.h"
#include "core/admission/promise.h"
#include "core/admission/quotas.h"
#include "core/admission/room.h"
#include "core/admission/shortfall.h"
#include "core/admission/victims.h"
#include "core/budget/backlog_loan.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/streams/order.h"
#include "core/streams/skips.h"

namespace sluice::core {
namespace {

bool IsUnused(const Buffer& buffer) {
  return buffer.reservation && buffer.puts.empty() && !buffer.complete();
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

// Offers room to the waiting buffers, for one entry. What it learns from a search of the whole
// ledger holds for the rest of them, so thousands may wait at little cost.
class Admission {
 public:
  explicit Admission(State& state)
      : state_(state), vital_(state, Need::kVital), offered_(state, Need::kBacklog) {}

  void Run() {
    RelieveShortages(state_);
    while (AwaitsLoan(state_) && vital_.EvictOne()) RelieveShortages(state_);
    while (RepairIsCramped(state_) && vital_.EvictOne()) {
    }
    for (bool changed = true; changed;) {
      changed = ShareOutShortfall(state_, vital_);
      changed = OfferToAll() || changed;
      while (PutsAreCramped(state_) && vital_.EvictOne()) changed = true;
    }
  }

 private:
  // Whether any was admitted.
  bool OfferToAll() {
    std::vector<Buffer*> line = InLine(state_);
    // One that needs more nodes must hold nobody up, and nothing is evicted for it.
    const std::int64_t most = line.empty() ? 0 : EmptyLiveRoom(state_).all;
    std::erase_if(line, [&](const Buffer* buffer) {
      return IsDue(state_, *buffer) && LeastRoomFor(state_, *buffer) > most;
    });
    bool admitted = false;
    due_waits_ = false;
    for (Buffer* buffer : line) {
      // An expired step would only lose the room again to the one that waits, without end.
      if (!IsDue(state_, *buffer) || (due_waits_ && buffer->expired)) continue;
      admitted = Offer(*buffer) || admitted;
    }
    if (!admitted) {
      for (Buffer* buffer : line)
        admitted = (!IsDue(state_, *buffer) && Offer(*buffer)) || admitted;
    }
    if (std::exchange(dealt_, false)) {
      if (admitted) grants_.reset();
      grants().Record(state_);
    }
    grants_.reset();
    dealt_ = false;
    return admitted;
  }

  bool Offer(Buffer& buffer) {
    const bool due = IsDue(state_, buffer);
    if (IsSuspended(buffer)) {
      due_waits_ = due_waits_ || due;
      return false;
    }
    const std::int64_t need = RoomToAdmit(state_, buffer);
    LendForBacklogs();
    if (TryAdmit(buffer, need)) return true;
    // A step that readers need does without its margin for a host's loss, if that is all it lacks.
    if (due || FollowsOpenSteps(state_, state_.streams.at(buffer.stream), buffer.step)) {
      const std::int64_t least = RoomWithNoFurtherLoss(state_, buffer);
      if (least < need && need == ReservationFor(state_, buffer) &&
          least <= std::min(FreeRoom(state_).all - BytesToBringOver(state_),
                            grants().InWindow(buffer, FreeRoom(state_))) &&
          TryAdmit(buffer, least)) {
        return true;
      }
    }
    due_waits_ = due_waits_ || (due && grants().QuotaThatHolds(buffer, need) == nullptr);
    return false;
  }

  // What is left of a backlog's records grows with its bytes, so it gets memory as they do. They
  // may be any stream's, and no spill frees them, so they have no part of any window.
  void LendForBacklogs() {
    const std::uint64_t before = state_.backlog_loan_bytes;
    const std::uint64_t wanted = BacklogLoanWanted(state_);
    if (wanted <= before || due_waits_) return;
    const auto more = static_cast<std::int64_t>((wanted - before) * Members(state_));
    const auto fits = [&] {
      const Room free = FreeRoom(state_);
      return more <= free.safe - MostKeptForWindows(state_) || more <= grants().BeyondWindows(free);
    };
    // What leaves memory may have filled a window, which only a new deal shows.
    for (; !fits(); grants_.reset()) {
      if (!offered_.EvictOne()) return;
      while (!fits() && offered_.EvictOne()) {
      }
    }
    SetBacklogLoan(state_, wanted);
    if (!LoanIsCovered(state_)) SetBacklogLoan(state_, before);
    grants_.reset();
  }

  // A step's records and its fragments are admitted together, or neither is.
  bool TryAdmit(Buffer& buffer, std::int64_t need) {
    const std::uint64_t before = state_.loan_bytes;
    const std::size_t streams = state_.streams.size();
    SetLoan(state_, LoanToFill(state_, buffer, need));
    if (state_.streams.size() != streams) grants_.reset();  // Finished ones made way.
    raised_loan_ = state_.loan_bytes > before;
    const bool due = IsDue(state_, buffer);
    if ((!due && !HasMetadataRoomToFill(state_, buffer)) || !FindRoom(buffer, need, due)) {
      SetLoan(state_, std::min(before, state_.loan_bytes));
      if (raised_loan_) grants_.reset();
      return false;
    }
    Stream& stream = state_.streams.at(buffer.stream);
    if (grants_) grants_->Take(buffer, need);
    // Newer steps that were only declared must not fill the room of one that may come before.
    if (due && FollowsGap(stream, buffer.step)) {
      for (const Generation generation : std::views::values(stream.live)) {
        Buffer& newer = state_.buffers.at(generation);
        if (IsUnused(newer)) Revoke(newer);
      }
    }
    SetReservation(state_, buffer, need);
    state_.PromiseMetadata(buffer, MetadataToFill(state_, buffer));
    return true;
  }

  bool FindRoom(const Buffer& buffer, std::int64_t need, bool due) {
    if (!dealt_ && HasPlenty(buffer, need)) {
      Stream& stream = state_.streams.at(buffer.stream);
      stream.room.granted_bytes = WindowSteps(stream) * need;
      return true;
    }
    Victims& victims = due ? vital_ : offered_;
    for (std::size_t evicted = 0; !Fits(buffer, need, FreeRoom(state_)); grants_.reset()) {
      // What leaves memory may have filled a window, which only a new deal shows.
      const std::size_t enough = evicted + 1 + evicted / 4;
      const std::size_t before = evicted;
      while (evicted < enough && EvictFor(buffer, need, victims)) {
        if (++evicted < enough && Fits(buffer, need, FreeRoom(state_))) break;
      }
      if (evicted > before || (due && RevokeFor(buffer, need))) continue;
      Room free = FreeRoom(state_);
      free.safe = free.all - BytesToBringOver(state_);
      return RestoresFullCluster(state_, buffer, need) && Fits(buffer, need, free);
    }
    return true;
  }

  // Then every window has its room, and no deal is needed.
  [[nodiscard]] bool HasPlenty(const Buffer& buffer, std::int64_t need) const {
    const std::int64_t steps = WindowSteps(state_.streams.at(buffer.stream));
    return !due_waits_ && !MemoryCapOf(state_, buffer.stream) && !LoanIsUncovered() &&
           FreeRoom(state_).safe - MostKeptForWindows(state_) >= steps * need + need;
  }

  // The rule.
  bool Fits(const Buffer& buffer, std::int64_t need, Room free) {
    if (LoanIsUncovered() || grants().AwaitsDeclaredWindow(buffer) ||
        grants().QuotaThatHolds(buffer, need) != nullptr) {
      return false;
    }
    if (need <= grants().InWindow(buffer, free)) return true;
    free.all -= RoomToReadAhead(state_, state_.streams.at(buffer.stream));
    return !due_waits_ && need <= grants().BeyondWindow(buffer, need, free);
  }

  // Only steps under the same quota can make room under it.
  bool EvictFor(const Buffer& buffer, std::int64_t need, Victims& victims) {
    const std::string* quota = grants().QuotaThatHolds(buffer, need);
    return quota != nullptr ? victims.EvictOne(*quota) : victims.EvictOne();
  }

  // Takes back the newest reservation that holds nothing yet, and lies in no other stream's window.
  // An oldest step gives way only once it has expired, and only to one that has not, or the two
  // would take turns for ever.
  bool RevokeFor(const Buffer& claimant, std::int64_t need) {
    const std::string* quota = grants().QuotaThatHolds(claimant, need);
    for (auto unused = Unused().rbegin(); unused != unused_->rend(); ++unused) {
      Buffer& buffer = **unused;
      if (!buffer.reservation || (quota != nullptr && !Matches(*quota, buffer.stream))) continue;
      const bool gives_way = IsOldest(state_, buffer) ? buffer.expired && !claimant.expired
                                                      : buffer.stream == claimant.stream ||
                                                            grants().IsBeyondWindow(buffer);
      if (!gives_way) continue;
      unused_->erase(std::next(unused).base());
      Revoke(buffer);
      return true;
    }
    return false;
  }

  // As they were when first needed. None is revoked twice, so admission comes to an end.
  std::vector<Buffer*>& Unused() {
    if (unused_) return *unused_;
    unused_.emplace();
    for (Buffer& buffer : std::views::values(state_.buffers)) {
      if (IsUnused(buffer)) unused_->push_back(&buffer);
    }
    return *unused_;
  }

  void Revoke(Buffer& buffer) {
    SetReservation(state_, buffer, std::nullopt);
    grants_.reset();
  }

  [[nodiscard]] bool LoanIsUncovered() const { return raised_loan_ && !LoanIsCovered(state_); }

  const Grants& grants() {
    dealt_ = true;
    return grants_ ? *grants_ : grants_.emplace(state_);
  }

  State& state_;
  Victims vital_;
  Victims offered_;
  std::optional<std::vector<Buffer*>> unused_;
  std::optional<Grants> grants_;
  bool dealt_ = false;      // Memory has been short in this pass over the line,
  bool due_waits_ = false;  // and some stream's oldest step has found none.
  bool raised_loan_ = false;
};

// A step that waits takes the room of those that only lag: in its own stream, and then in others,
// unless it may be waiting for a quota.
bool SkipForWaitingStep(State& state) {
  std::vector<Buffer*> waiting = InLine(state);
  for (const Generation generation : state.short_of_metadata) {
    waiting.push_back(&state.buffers.at(generation));
  }
  std::erase_if(waiting, [](const Buffer* buffer) { return buffer->expired; });
  const auto in_own = [&](const Buffer* buffer) { return SkipForRoom(state, buffer->stream); };
  const auto uncapped = [&](const Buffer* buffer) {
    return IsDue(state, *buffer) || !MemoryCapOf(state, buffer->stream);
  };
  return std::ranges::any_of(waiting, in_own) ||
         (std::ranges::any_of(waiting, uncapped) && SkipInAnyStream(state));
}

}  // namespace

bool RoomIsVital(const State& state) {
  return RepairIsCramped(state) || Overpromised(state) || PutsAreCramped(state) ||
         AwaitsLoan(state);
}

void Admit(State& state) {
  do {
    Admission(state).Run();
  } while (SkipForWaitingStep(state));
}

}  // namespace sluice::core
