#include "core/admission/admission.h"

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "core/admission/deal_pace.h"
#include "core/admission/shortfall.h"
#include "core/budget/backlog_loan.h"
#include "core/budget/line.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/budget/reclaim.h"
#include "core/budget/victims.h"
#include "core/cluster/room.h"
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

// A step that does without its margin counts on stripes of full width.
bool HasWidth(const Price& price, std::int64_t need, const Room& free) {
  return need >= price.narrow || price.least <= free.wide;
}

bool FitsBesideFloors(const Grants& grants, const StagedStep& staged, const Price& price,
                      std::int64_t need, Room free, Margins margins) {
  if (margins == Margins::kYield) free.all = free.wide;
  return HasWidth(price, need, free) && !grants.AwaitsDeclaredWindow(staged) &&
         need <= grants.BesideFloors(staged, free, margins);
}

// Whether the last deal has set so much aside for its stream, and it is still free.
bool HasGrantFor(const State& state, const StagedStep& staged, std::int64_t need) {
  const Stream& stream = state.streams.at(staged.stream);
  const bool due = IsDue(state, staged);
  const auto cap = MemoryCapOf(state, staged.stream);
  if (!due && (cap || HasGapBefore(stream, staged.step))) return false;
  const Window window = Windows(state).Of(stream, cap ? cap->second : kNoCap);
  std::int64_t whole = 0;
  for (const Window::Part& part : window.parts) whole += part.bytes;
  const auto granted =
      static_cast<std::int64_t>(std::min(stream.room.granted_bytes, stream.room.allowed_bytes));
  return window.filled + need <= std::min(granted, whole) &&
         need <= FreeRoom(state).all - (due ? 0 : BytesToBringOver(state));
}

// Offers room to the waiting steps, for one entry. What it learns from a search of the whole
// ledger holds for the rest of them, so thousands may wait at little cost.
class Admission {
 public:
  // `deals` counts those of the whole entry.
  Admission(State& state, std::size_t& deals)
      : state_(state),
        deals_(deals),
        vital_(state, Need::kVital),
        offered_(state, Need::kBacklog) {}

  void Run() {
    RelieveShortages(state_);
    while (RepairIsCramped(state_) && vital_.EvictOne()) {
    }
    for (bool changed = true; changed && HasDealsLeftOrOwesOne();) {
      changed = ShareOutShortfall(state_, vital_);
      changed = OfferToAll() || changed;
      while (PutsAreCramped(state_) && vital_.EvictOne()) changed = true;
    }
  }

  // Only to the streams that the entry has changed.
  void RunWithoutDeal() {
    for (const std::string& name : std::set(state_.changes->streams)) {
      while (OfferWithoutDeal(name)) {
      }
    }
  }

 private:
  // The deal if every promise that yields were taken back, and the room that this would free.
  struct Prospect {
    Grants grants;
    std::int64_t freed = 0;
  };

  [[nodiscard]] bool HasDealsLeft() const { return deals_ < MostDeals(state_); }

  // After a change. If the entry can do no more, another must.
  bool HasDealsLeftOrOwesOne() {
    state_.deals.is_owed = state_.deals.is_owed || !HasDealsLeft();
    return HasDealsLeft();
  }

  bool OfferWithoutDeal(const std::string& name) {
    const Stream* const stream = state_.FindStream(name);
    if (stream == nullptr || !stream->room.in_line.value ||
        stream->disk.out_of_order_at > state_.on_disk) {
      return false;
    }
    StagedStep& staged = state_.steps.at(*stream->room.in_line.value);
    if (staged.suspended() || staged.fill.expired) return false;
    const Price price = Prices(state_).Of(staged);
    const auto fits = [&] {
      return HasWidth(price, price.wanted, FreeRoom(state_)) && !LoanIsUncovered() &&
             (TakeFromPlenty(staged, price.wanted) || HasGrantFor(state_, staged, price.wanted));
    };
    return TryAdmit(staged, price.wanted, fits);
  }

  // Whether any was admitted.
  bool OfferToAll() {
    std::vector<StagedStep*> line = InLine(state_);
    offers_made_before_ = std::exchange(state_.deals.offers_made, 0);
    offers_ = 0;
    if (line.empty()) return false;
    // One that needs more nodes must hold nobody up, and nothing is evicted for it.
    const Room most = EmptyLiveRoom(state_);
    prices_.emplace(state_);
    std::erase_if(line, [&](const StagedStep* staged) {
      return IsDue(state_, *staged) && !prices_->Of(*staged).FitsIn(most);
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
    admitted = admitted || std::ranges::any_of(line, std::bind_front(&Admission::Overtake, this));
    if (admitted) state_.deals.offers_made = 0;  // The next pass begins at the head of the line.
    if (std::exchange(dealt_, false)) {
      if (admitted) EndDeal();
      grants().Record(state_);
    }
    EndDeal();
    dealt_ = false;
    return admitted;
  }

  bool Offer(StagedStep& staged) {
    const bool due = IsDue(state_, staged);
    if (staged.suspended()) {
      due_waits_ = due_waits_ || due;
      return false;
    }
    const Price price = prices_->Of(staged);
    const std::int64_t need = price.wanted;
    if (HasItsTurn()) {
      const bool needed = IsNeeded(state_, state_.streams.at(staged.stream), staged.step);
      LendForBacklogs();
      if (TryAdmit(staged, need, [&] { return FindRoom(staged, price, needed); }) ||
          (needed && !staged.fill.expired && Insist(staged, price))) {
        return true;
      }
    }
    due_waits_ = due_waits_ || (due && grants().QuotaThatHolds(staged, need) == nullptr);
    return false;
  }

  // For each offer of a pass. One that is cut short is finished by later entries.
  bool HasItsTurn() {
    const std::uint64_t place = offers_++;
    if (place < offers_made_before_ || state_.deals.offers_made > 0) return false;
    if (HasDealsLeft() || place == offers_made_before_) return true;
    state_.deals.offers_made = place;
    return false;
  }

  // A step that its model has skipped may still be put. So a later one has only the room of a
  // backlog, and no more than leaves the skipped ones theirs once all earlier steps are freed.
  bool Overtake(const StagedStep* first) {
    StagedStep* const later = OvertakerOf(state_, *first);
    if (later == nullptr) return false;
    const Stream& stream = state_.streams.at(later->stream);
    const std::int64_t need = prices_->Of(*later).wanted;
    std::int64_t skipped = 0;
    std::int64_t behind = need;
    for (auto live = stream.steps.live.find(first->step); live != stream.steps.live.end(); ++live) {
      const StagedStep& staged = state_.steps.at(live->second);
      behind += HeldBy(state_, staged);
      if (staged.step < later->step && PutsWait(staged)) {
        skipped = std::max(skipped, prices_->Of(staged).wanted);
      }
    }
    const auto fits = [&] {
      return !LoanIsUncovered() && behind <= grants().BehindSkipped(*later, skipped) &&
             grants().QuotaThatHolds(*later, need) == nullptr &&
             need <= grants().BeyondWindow(*later, need, FreeRoom(state_));
    };
    if (!fits() || !TryAdmit(*later, need, fits)) return false;
    EndDeal();
    return true;
  }

  // For a needed step that the rule does not admit. It first does without its forecast and its
  // margin, and then takes the room that others have been promised or granted, and have not filled.
  bool Insist(StagedStep& staged, const Price& price) {
    const Stream& stream = state_.streams.at(staged.stream);
    const std::array needs{price.wanted, price.narrow, price.least};
    const Room free = FreeRoom(state_);
    for (const std::int64_t need : std::views::drop(needs, 1)) {
      const auto fits = [&] { return Fits(staged, price, need, FreeRoom(state_)); };
      if (Fits(staged, price, need, free) && TryAdmit(staged, need, fits)) return true;
    }
    const auto takes = [&](Margins margins, std::int64_t need) {
      const auto fits = [&] {
        ++deals_;
        return !LoanIsUncovered() &&
               FitsBesideFloors(Grants(state_), staged, price, need, FreeRoom(state_), margins);
      };
      const auto take = [&] {
        if (!TakePromises(state_, stream, staged.step, margins, fits)) return false;
        EndDeal();
        return true;
      };
      return MayFitBesideFloors(staged, price, need, free, margins) && TryAdmit(staged, need, take);
    };
    return std::ranges::any_of(needs, std::bind_front(takes, Margins::kStay)) ||
           (MayTakeMargins(state_, stream, staged.step) && takes(Margins::kYield, price.least));
  }

  // It spares each of thousands of waiting steps a deal of its own.
  bool MayFitBesideFloors(const StagedStep& staged, const Price& price, std::int64_t need,
                          Room free, Margins margins) {
    const Stream& stream = state_.streams.at(staged.stream);
    const auto admitted = [&](Step step) {
      return state_.FindLive(stream, step)->room.reservation.has_value();
    };
    if (std::any_of(stream.steps.unfinished.upper_bound(staged.step), stream.steps.unfinished.end(),
                    admitted)) {
      return true;
    }
    const bool is_new = IsNewcomer(state_, stream);
    std::optional<Prospect>& prospect = prospects_[{is_new, margins}];
    if (!prospect) {
      ++deals_;
      const std::uint64_t promised = state_.promised_bytes;
      const WithoutPromises trial(state_, StepsThatYield(state_, is_new, margins));
      prospect.emplace(
          Prospect{Grants(state_), static_cast<std::int64_t>(promised - state_.promised_bytes)});
    }
    free.all += prospect->freed;
    free.wide += prospect->freed;
    return FitsBesideFloors(prospect->grants, staged, price, need, free, margins);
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
    for (; !fits(); EndDeal()) {
      if (!offered_.EvictOne()) return;
      while (!fits() && offered_.EvictOne()) {
      }
    }
    SetBacklogLoan(state_, wanted);
    if (!LoanIsCovered(state_)) SetBacklogLoan(state_, before);
    EndDeal();
  }

  // A step's records and its fragments are admitted together, or neither is.
  bool TryAdmit(StagedStep& staged, std::int64_t need, const std::function<bool()>& find_room) {
    const std::uint64_t before = state_.loan_bytes;
    const std::size_t streams = state_.streams.size();
    SetLoan(state_, LoanToFill(state_, staged, need));
    if (state_.streams.size() != streams) EndDeal();  // Finished ones made way.
    raised_loan_ = state_.loan_bytes > before;
    const bool due = IsDue(state_, staged);
    Stream& stream = state_.streams.at(staged.stream);
    if ((!ComesFirst(state_, stream, staged.step) && !HasMetadataRoomToFill(state_, staged)) ||
        !find_room()) {
      SetLoan(state_, std::min(before, state_.loan_bytes));
      if (raised_loan_) EndDeal();
      return false;
    }
    if (grants_) grants_->Take(staged, need);
    prospects_.clear();
    // Newer steps that were only declared must not fill the room of one that may come before.
    if (due && FollowsGap(stream, staged.step)) {
      for (const Generation generation : std::views::values(stream.steps.live)) {
        StagedStep& newer = state_.steps.at(generation);
        if (IsUnused(newer)) Revoke(newer);
      }
    }
    staged.metadata.short_of.reset();
    SetReservation(state_, staged, staged.contents.stored_bytes + need);
    state_.PromiseMetadata(staged, MetadataToFill(state_, staged));
    return true;
  }

  bool FindRoom(const StagedStep& staged, const Price& price, bool needed) {
    const std::int64_t need = price.wanted;
    if (!dealt_ && TakeFromPlenty(staged, need)) return true;
    Victims& victims = needed ? vital_ : offered_;
    for (std::size_t evicted = 0; !Fits(staged, price, need, FreeRoom(state_)); EndDeal()) {
      // What leaves memory may have filled a window, which only a new deal shows.
      const std::size_t enough = evicted + 1 + evicted / 4;
      const std::size_t before = evicted;
      while (evicted < enough && EvictFor(staged, need, victims)) {
        if (++evicted < enough && Fits(staged, price, need, FreeRoom(state_))) break;
      }
      if (evicted > before) continue;
      Room free = FreeRoom(state_);
      free.safe = free.all - BytesToBringOver(state_);
      return RestoresFullCluster(state_, staged, need) && Fits(staged, price, need, free);
    }
    return true;
  }

  bool TakeFromPlenty(const StagedStep& staged, std::int64_t need) {
    if (!HasPlenty(staged, need)) return false;
    Stream& stream = state_.streams.at(staged.stream);
    stream.room.granted_bytes = stream.room.allowed_bytes = WindowSteps(stream) * need;
    return true;
  }

  // Then every window has its room, and no deal is needed.
  [[nodiscard]] bool HasPlenty(const StagedStep& staged, std::int64_t need) const {
    const std::int64_t steps = WindowSteps(state_.streams.at(staged.stream)) +
                               std::max<std::int64_t>(MostOfUnknownSize(state_), 1);
    return !due_waits_ && !MemoryCapOf(state_, staged.stream) && !LoanIsUncovered() &&
           FreeRoom(state_).safe - MostKeptForWindows(state_) >= steps * need;
  }

  // The rule.
  bool Fits(const StagedStep& staged, const Price& price, std::int64_t need, Room free) {
    if (!HasWidth(price, need, free) || LoanIsUncovered() ||
        grants().AwaitsDeclaredWindow(staged) || grants().QuotaThatHolds(staged, need) != nullptr) {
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

  void Revoke(StagedStep& staged) {
    SetReservation(state_, staged, std::nullopt);
    EndDeal();
  }

  [[nodiscard]] bool LoanIsUncovered() const { return raised_loan_ && !LoanIsCovered(state_); }

  void EndDeal() {
    grants_.reset();
    prospects_.clear();
  }

  const Grants& grants() {
    dealt_ = true;
    if (grants_) return *grants_;
    ++deals_;
    return grants_.emplace(state_);
  }

  State& state_;
  std::size_t& deals_;
  std::uint64_t offers_ = 0;              // Of this pass over the line,
  std::uint64_t offers_made_before_ = 0;  // and how many of its first were made by earlier entries.
  Victims vital_;
  Victims offered_;
  std::optional<Prices> prices_;
  std::optional<Grants> grants_;
  // By whether the stream that asks is new.
  std::map<std::pair<bool, Margins>, std::optional<Prospect>> prospects_;
  bool dealt_ = false;      // Memory has been short in this pass over the line,
  bool due_waits_ = false;  // and some stream's oldest step has found none.
  bool raised_loan_ = false;
};

// A step that waits takes the room of those that only lag: in its own stream, and then in others,
// unless it may be waiting for a quota. Says whether to offer that room in this entry.
bool SkipForWaitingSteps(State& state, bool may_deal_again) {
  std::vector<StagedStep*> waiting = InLine(state);
  for (const Generation generation : state.short_of_metadata) {
    waiting.push_back(&state.steps.at(generation));
  }
  std::erase_if(waiting, [](const StagedStep* staged) { return staged->fill.expired; });
  const auto in_own = [&](const StagedStep* staged) { return SkipForRoom(state, staged->stream); };
  const auto uncapped = [&](const StagedStep* staged) {
    return IsDue(state, *staged) || !MemoryCapOf(state, staged->stream);
  };
  const bool skipped = std::ranges::any_of(waiting, in_own) ||
                       (std::ranges::any_of(waiting, uncapped) && SkipInAnyStream(state));
  state.deals.is_owed = state.deals.is_owed || (skipped && !may_deal_again);
  return skipped && may_deal_again;
}

}  // namespace

bool RoomIsVital(const State& state) {
  return RepairIsCramped(state) || Overpromised(state) || PutsAreCramped(state) ||
         AwaitsLoan(state);
}

void Admit(State& state) {
  std::size_t deals = 0;
  if (!MayDeal(state)) {
    state.deals.is_owed = true;
    return Admission(state, deals).RunWithoutDeal();
  }
  // The head of the line has yet to be offered what has come free since a pass was cut short.
  const bool has_news = state.deals.is_owed || !state.changes->streams.empty();
  state.deals.is_owed = state.deals.offers_made > 0 && has_news;
  do {
    Admission(state, deals).Run();
    if (RepayIdleLoan(state)) Admission(state, deals).Run();
  } while (SkipForWaitingSteps(state, deals < MostDeals(state)));
  if (deals > 0 || !state.line->empty()) PutOffNextDeal(state);
}

Status Apply(State& state, const DealRoom& /*deal*/) {
  state.deals.next_at = 0;
  state.changes->room = true;
  return {};
}

}  // namespace sluice::core
