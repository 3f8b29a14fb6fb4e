#include "core/admission/admission.h"

#include <algorithm>
#include <ranges>

#include "core/admission/shortfall.h"
#include "core/admission/victims.h"
#include "core/budget/backlog_loan.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/cluster/room.h"
#include "core/steps/line.h"
#include "core/steps/skips.h"
#include "core/streams/order.h"
#include "core/windows/grants.h"
#include "core/windows/promise.h"
#include "core/windows/quotas.h"

namespace sluice::core {
namespace {

bool IsUnused(const StagedStep& staged) {
  return staged.room.reservation && staged.contents.puts.empty() && !staged.complete();
}

// Once readers have got as far as an evicted step, the nodes need free room to fetch one while they
// work on another. A cluster that holds under three steps cannot spare it.
std::int64_t RoomToReadAhead(const State& state, const Stream& stream) {
  const StagedStep& oldest = state.steps.at(stream.steps.live.begin()->second);
  if (stream.history.freed_steps == 0 || !oldest.lasting() || !oldest.evicted()) return 0;
  const auto bytes = static_cast<std::int64_t>(oldest.contents.written_bytes);
  return 3 * bytes < EmptyRoom(state).all ? bytes : 0;
}

// What a cluster holds depends on the order in which it came: a stream that begins last has its
// first step in the reserve for a host's loss. An import puts that step first, so its last ones go
// there.
bool RestoresFullCluster(const State& state, const StagedStep& staged, std::int64_t need) {
  const auto flash_is_full = [&](const Node& node) {
    return TakesPuts(node.state()) && !HasFlashFor(node, need);
  };
  return staged.origin && staged.origin->export_may_fit &&
         std::ranges::any_of(state.nodes, flash_is_full);
}

// Offers room to the waiting steps, for one entry. What it learns from a search of the whole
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
    std::vector<StagedStep*> line = InLine(state_);
    // One that needs more nodes must hold nobody up, and nothing is evicted for it.
    const std::int64_t most = line.empty() ? 0 : EmptyLiveRoom(state_).all;
    std::erase_if(line, [&](const StagedStep* staged) {
      return IsDue(state_, *staged) && LeastRoomFor(state_, *staged) > most;
    });
    bool admitted = false;
    due_waits_ = false;
    for (StagedStep* staged : line) {
      // An expired step would only lose the room again to the one that waits, without end.
      if (!IsDue(state_, *staged) || (due_waits_ && staged->fill.expired)) continue;
      admitted = Offer(*staged) || admitted;
    }
    if (!admitted) {
      for (StagedStep* staged : line)
        admitted = (!IsDue(state_, *staged) && Offer(*staged)) || admitted;
    }
    if (std::exchange(dealt_, false)) {
      if (admitted) grants_.reset();
      grants().Record(state_);
    }
    grants_.reset();
    dealt_ = false;
    return admitted;
  }

  bool Offer(StagedStep& staged) {
    const bool due = IsDue(state_, staged);
    if (staged.suspended()) {
      due_waits_ = due_waits_ || due;
      return false;
    }
    const std::int64_t need = RoomToAdmit(state_, staged);
    LendForBacklogs();
    if (TryAdmit(staged, need)) return true;
    // A step that readers need does without its margin for a host's loss, if that is all it lacks.
    if (due || FollowsOpenSteps(state_, state_.streams.at(staged.stream), staged.step)) {
      const std::int64_t least = RoomWithNoFurtherLoss(state_, staged);
      if (least < need && need == ReservationFor(state_, staged) &&
          least <= std::min(FreeRoom(state_).all - BytesToBringOver(state_),
                            grants().InWindow(staged, FreeRoom(state_))) &&
          TryAdmit(staged, least)) {
        return true;
      }
    }
    due_waits_ = due_waits_ || (due && grants().QuotaThatHolds(staged, need) == nullptr);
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
  bool TryAdmit(StagedStep& staged, std::int64_t need) {
    const std::uint64_t before = state_.loan_bytes;
    const std::size_t streams = state_.streams.size();
    SetLoan(state_, LoanToFill(state_, staged, need));
    if (state_.streams.size() != streams) grants_.reset();  // Finished ones made way.
    raised_loan_ = state_.loan_bytes > before;
    const bool due = IsDue(state_, staged);
    if ((!due && !HasMetadataRoomToFill(state_, staged)) || !FindRoom(staged, need, due)) {
      SetLoan(state_, std::min(before, state_.loan_bytes));
      if (raised_loan_) grants_.reset();
      return false;
    }
    Stream& stream = state_.streams.at(staged.stream);
    if (grants_) grants_->Take(staged, need);
    // Newer steps that were only declared must not fill the room of one that may come before.
    if (due && FollowsGap(stream, staged.step)) {
      for (const Generation generation : std::views::values(stream.steps.live)) {
        StagedStep& newer = state_.steps.at(generation);
        if (IsUnused(newer)) Revoke(newer);
      }
    }
    SetReservation(state_, staged, need);
    state_.PromiseMetadata(staged, MetadataToFill(state_, staged));
    return true;
  }

  bool FindRoom(const StagedStep& staged, std::int64_t need, bool due) {
    if (!dealt_ && HasPlenty(staged, need)) {
      Stream& stream = state_.streams.at(staged.stream);
      stream.room.granted_bytes = WindowSteps(stream) * need;
      return true;
    }
    Victims& victims = due ? vital_ : offered_;
    for (std::size_t evicted = 0; !Fits(staged, need, FreeRoom(state_)); grants_.reset()) {
      // What leaves memory may have filled a window, which only a new deal shows.
      const std::size_t enough = evicted + 1 + evicted / 4;
      const std::size_t before = evicted;
      while (evicted < enough && EvictFor(staged, need, victims)) {
        if (++evicted < enough && Fits(staged, need, FreeRoom(state_))) break;
      }
      if (evicted > before || (due && RevokeFor(staged, need))) continue;
      Room free = FreeRoom(state_);
      free.safe = free.all - BytesToBringOver(state_);
      return RestoresFullCluster(state_, staged, need) && Fits(staged, need, free);
    }
    return true;
  }

  // Then every window has its room, and no deal is needed.
  [[nodiscard]] bool HasPlenty(const StagedStep& staged, std::int64_t need) const {
    const std::int64_t steps = WindowSteps(state_.streams.at(staged.stream));
    return !due_waits_ && !MemoryCapOf(state_, staged.stream) && !LoanIsUncovered() &&
           FreeRoom(state_).safe - MostKeptForWindows(state_) >= steps * need + need;
  }

  // The rule.
  bool Fits(const StagedStep& staged, std::int64_t need, Room free) {
    if (LoanIsUncovered() || grants().AwaitsDeclaredWindow(staged) ||
        grants().QuotaThatHolds(staged, need) != nullptr) {
      return false;
    }
    if (need <= grants().InWindow(staged, free)) return true;
    free.all -= RoomToReadAhead(state_, state_.streams.at(staged.stream));
    return !due_waits_ && need <= grants().BeyondWindow(staged, need, free);
  }

  // Only steps under the same quota can make room under it.
  bool EvictFor(const StagedStep& staged, std::int64_t need, Victims& victims) {
    const std::string* quota = grants().QuotaThatHolds(staged, need);
    return quota != nullptr ? victims.EvictOne(*quota) : victims.EvictOne();
  }

  // Takes back the newest reservation that holds nothing yet, and lies in no other stream's window.
  // An oldest step gives way only once it has expired, and only to one that has not, or the two
  // would take turns for ever.
  bool RevokeFor(const StagedStep& claimant, std::int64_t need) {
    const std::string* quota = grants().QuotaThatHolds(claimant, need);
    for (auto unused = Unused().rbegin(); unused != unused_->rend(); ++unused) {
      StagedStep& staged = **unused;
      if (!staged.room.reservation || (quota != nullptr && !Matches(*quota, staged.stream)))
        continue;
      const bool gives_way =
          IsOldest(state_, staged)
              ? staged.fill.expired && !claimant.fill.expired
              : staged.stream == claimant.stream || grants().IsBeyondWindow(staged);
      if (!gives_way) continue;
      unused_->erase(std::next(unused).base());
      Revoke(staged);
      return true;
    }
    return false;
  }

  // As they were when first needed. None is revoked twice, so admission comes to an end.
  std::vector<StagedStep*>& Unused() {
    if (unused_) return *unused_;
    unused_.emplace();
    for (StagedStep& staged : std::views::values(state_.steps)) {
      if (IsUnused(staged)) unused_->push_back(&staged);
    }
    return *unused_;
  }

  void Revoke(StagedStep& staged) {
    SetReservation(state_, staged, std::nullopt);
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
  std::optional<std::vector<StagedStep*>> unused_;
  std::optional<Grants> grants_;
  bool dealt_ = false;      // Memory has been short in this pass over the line,
  bool due_waits_ = false;  // and some stream's oldest step has found none.
  bool raised_loan_ = false;
};

// A step that waits takes the room of those that only lag: in its own stream, and then in others,
// unless it may be waiting for a quota.
bool SkipForWaitingStep(State& state) {
  std::vector<StagedStep*> waiting = InLine(state);
  for (const Generation generation : state.short_of_metadata) {
    waiting.push_back(&state.steps.at(generation));
  }
  std::erase_if(waiting, [](const StagedStep* staged) { return staged->fill.expired; });
  const auto in_own = [&](const StagedStep* staged) { return SkipForRoom(state, staged->stream); };
  const auto uncapped = [&](const StagedStep* staged) {
    return IsDue(state, *staged) || !MemoryCapOf(state, staged->stream);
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
