#include "core/budget/metadata_room.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/dormancy.h"
#include "core/budget/loan.h"
#include "core/budget/pools.h"
#include "core/budget/reckoning.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/streams/order.h"
#include "core/windows/promise.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// Steps that are written ahead of an unfinished one cannot be freed before it, and what it will
// yet need is unknown. So they share a fixed part of the budget, and no step may need that part.
std::uint64_t AheadLimit(const State& state) { return OwnBudget(state) / 4; }

std::uint64_t HeldAhead(const State& state, const Stream& stream) {
  std::uint64_t bytes = 0;
  for (auto live = stream.steps.live.upper_bound(*stream.steps.unfinished.begin());
       live != stream.steps.live.end(); ++live) {
    const StagedStep& staged = state.steps.at(live->second);
    bytes += staged.metadata.whole + staged.metadata.promised;
  }
  return bytes;
}

// A rank may put the next few steps before it seals the unfinished one, which must not then wait
// for steps that other ranks have put far ahead. So each has room of its own: 1/2, 1/6, 1/12 and so
// on of the limit, which add up to the limit once more.
bool FitsJustAhead(const State& state, const Stream& stream, Step step, const Growth& growth) {
  if (stream.steps.unfinished.empty() || step <= *stream.steps.unfinished.begin()) return false;
  const StagedStep* staged = state.FindLive(stream, step);
  const std::uint64_t whole = growth.whole + (staged != nullptr ? staged->metadata.whole : 0);
  const std::uint64_t limit = AheadLimit(state);
  auto live = stream.steps.live.upper_bound(*stream.steps.unfinished.begin());
  for (std::uint64_t place = 1; whole * place * (place + 1) <= limit; ++place, ++live) {
    if (live == stream.steps.live.end() || live->first >= step) return true;
  }
  return false;
}

// The ledger's records, with those that are promised to other steps, once this one has grown so.
std::uint64_t TotalWith(const State& state, const StagedStep* staged, std::uint64_t added) {
  const std::uint64_t own = staged != nullptr ? staged->metadata.promised : 0;
  return state.metadata_bytes + state.promised_metadata - own + added;
}

bool IsNextToFinish(const Stream& stream, const StagedStep* staged) {
  return staged != nullptr && staged->room.reservation &&
         *stream.steps.unfinished.begin() == staged->step;
}

// How far a stream's first unfinished step may fill the ledger, if it is not the oldest.
std::uint64_t FinishingLimit(const State& state, const Stream& stream) {
  return LimitFor(state, stream, 59);
}

// A later step may borrow too, if that leaves the earlier ones all that they are likely to need.
bool FitsBesideEarlier(const State& state, const Stream& stream, Step step, const Growth& growth) {
  const StagedStep* own = state.FindLive(stream, step);
  if (own != nullptr ? !MayBorrow(state, stream, step) : !IsNeeded(state, stream, step))
    return false;
  std::uint64_t largest = growth.whole + (own != nullptr ? own->metadata.whole : 0);
  std::int64_t need = own != nullptr ? ReservationFor(state, *own) : 0;
  std::uint64_t steps = 1;
  for (const Step number : stream.steps.unfinished) {
    if (number >= step) break;
    const StagedStep& earlier = *state.FindLive(stream, number);
    largest =
        std::max(largest, earlier.metadata.whole + ForeseenRest(earlier, earlier.metadata.whole));
    need += ReservationFor(state, earlier);
    ++steps;
  }
  return stream.metadata_bytes + steps * largest <= MostLoan(state, need) / 8 * 7;
}

bool IsTooFarAhead(const State& state, const Stream& stream, Step step, const Growth& growth) {
  return !stream.steps.unfinished.empty() && *stream.steps.unfinished.begin() < step &&
         !FitsJustAhead(state, stream, step, growth) &&
         HeldAhead(state, stream) + growth.whole > AheadLimit(state) &&
         !FitsBesideEarlier(state, stream, step, growth);
}

// At most one step that readers have yet to open comes before it, and its stream by itself would
// leave half of the budget. Then it is other streams' backlogs that an earlier step would wait for.
bool IsNoBacklogYet(const State& state, const Stream& stream, Step step, const Growth& growth) {
  std::uint64_t own = stream.metadata_bytes + growth.whole;
  std::size_t unopened = 0;
  for (const auto& [number, generation] : stream.steps.live) {
    const StagedStep& staged = state.steps.at(generation);
    own += staged.metadata.whole + (number != step ? staged.metadata.promised : 0);
    if (number < step && staged.state() != BufferState::kReading) ++unopened;
    if (unopened > 1 || own > MetadataBudget(state) / 2) return false;
  }
  return true;
}

// Whether, once the ledger holds `total`, a step like the stream's largest could still fill its
// gap. That does not matter if readers have gone past the gap, and need this very step next.
bool LeavesRoomForGap(const State& state, const Stream& stream, Step step, const Growth& growth,
                      std::uint64_t total) {
  if (!FollowsGap(stream, step) && FollowsOpenSteps(state, stream, step)) return true;
  std::uint64_t largest = growth.whole;
  for (const auto& [number, generation] : stream.steps.live) {
    const StagedStep& staged = state.steps.at(generation);
    const std::uint64_t to_come = number == step ? growth.whole : staged.metadata.promised;
    largest = std::max(largest, staged.metadata.whole + to_come);
  }
  return total + largest + largest / 8 <= FinishingLimit(state, stream);
}

bool BacklogMayAdd(const State& state, const Stream& stream, Step step, const Growth& growth) {
  const std::uint64_t budget = MetadataBudget(state);
  const StagedStep* staged = state.FindLive(stream, step);
  if (staged != nullptr && growth.added <= staged->metadata.promised) {
    return state.metadata_bytes + growth.added <= budget;
  }
  const std::uint64_t total = TotalWith(state, staged, growth.added);
  if (total <= AheadLimit(state)) return true;
  // It leaves an eighth to other streams, and half to an earlier step that may yet turn up.
  if (total > LimitFor(state, stream, 32) && LeavesHalf(state, stream, step) &&
      !(IsNoBacklogYet(state, stream, step, growth) &&
        LeavesRoomForGap(state, stream, step, growth, total))) {
    return false;
  }
  if (IsNextToFinish(stream, staged) || FollowsOpenSteps(state, stream, step)) {
    return total <= FinishingLimit(state, stream);
  }
  if (total <= LimitFor(state, stream, 58) && FitsJustAhead(state, stream, step, growth))
    return true;
  return total <= LimitFor(state, stream, 56) && !IsTooFarAhead(state, stream, step, growth);
}

// Its late ranks may start again from some steps back.
bool AwaitsRepeats(const State& state, const Stream& stream) {
  if (stream.steps.unfinished.empty()) return false;
  // Nothing tells a rank that has just died from one that is a moment behind the others.
  const StagedStep& first = *state.FindLive(stream, *stream.steps.unfinished.begin());
  return first.sealed.count > 0 || stream.steps.unfinished.size() > 2 ||
         !stream.writers.lost.empty() || first.fill.expired;
}

// What the step would cost, with all that it refers to and its stream's writers. One that is not
// yet declared has been judged by its declaration.
std::uint64_t WholeOf(const State& state, const Stream& stream, Step step, const Growth& growth) {
  const StagedStep* staged = state.FindLive(stream, step);
  return staged != nullptr ? stream.metadata_bytes + staged->metadata.whole + growth.whole : 0;
}

// The small first steps of ever more streams are not.
bool WorthALoan(const State& state, const Stream& stream, Step step, const Growth& growth) {
  const bool begun = !stream.steps.live.empty() || stream.history.freed_steps > 0;
  return MayBorrow(state, stream, step) &&
         (begun || StreamsAreFew(state) || growth.added > OwnBudget(state) / 16);
}

// For a step that costs `whole`, which is past the limit with the present loan.
Error Overgrown(const State& state, const StagedStep& staged, std::uint64_t whole) {
  const std::int64_t need = ReservationFor(state, staged);
  if (whole <= MostStepMetadata(state, need)) {
    return {Code::kBackpressure,
            fmt::format("{} must wait: the ledger is full, and other steps hold the memory that it "
                        "could borrow",
                        staged.Name())};
  }
  // The ranks that are still to come probably cut theirs as finely.
  const std::uint64_t ranks = staged.declaration().participants;
  const std::uint64_t likely =
      whole / std::min<std::uint64_t>(staged.put_count() + 1, ranks) * ranks;
  return {Code::kTooLarge,
          fmt::format("{} is cut into more pieces than nodes can track in {}; put fewer and larger "
                      "boxes, or index lists. Otherwise {}",
                      staged.Name(), FormatSize(StepMetadataLimit(state)),
                      MemoryThatWouldDo(state, std::max(whole, likely), need))};
}

// For a call that adds to no step's catalog. It forgets and borrows until it is `short_by` nothing.
bool MakeRoomForCall(State& state, const Stream& stream, std::optional<Step> borrower,
                     const std::function<std::uint64_t()>& short_by) {
  const auto borrow = [&] {
    return borrower &&
           (Borrow(state, short_by(), 0) || BorrowFor(state, stream, *borrower, short_by()));
  };
  while (short_by() > 0) {
    if (!ForgetSpare(state, stream) && !borrow() && !ForgetOpens(state)) return false;
  }
  return true;
}

// The leader then sends catalogs away and steps to flash, though no declared step waits.
void NoteRefusal(State& state, const Stream& stream, Step step) {
  state.refused =
      std::max(state.refused, IsNeeded(state, stream, step) ? Refused::kNeeded : Refused::kBacklog);
}

}  // namespace

std::uint64_t StepMetadataLimit(const State& state) {
  return MetadataBudget(state) - AheadLimit(state);
}

std::uint64_t MostStepMetadata(const State& state, std::int64_t need) {
  return OwnBudget(state) - AheadLimit(state) + MostLoan(state, need);
}

std::string MemoryThatWouldDo(const State& state, std::uint64_t bytes, std::int64_t need) {
  // A step may have over half of the ledger's own share, or of what is added to a node's memory.
  const std::uint64_t more =
      RoundUp(2 * (bytes - std::min(bytes - 1, MostStepMetadata(state, need))), 8 * kMiB);
  return fmt::format("raise the nodes' --memory by {}", FormatSize(more));
}

Status CheckMetadataRoom(const State& state, const std::string& name, const Stream& stream,
                         Step step, const Growth& growth) {
  if (const std::uint64_t whole = WholeOf(state, stream, step, growth);
      whole > StepMetadataLimit(state)) {
    return Fail(Overgrown(state, *state.FindLive(stream, step), whole));
  }
  if (!ComesFirst(state, stream, step)) {
    if (BacklogMayAdd(state, stream, step, growth)) return {};
    return Fail(Code::kBackpressure, "{} must wait: the ledger is full until step {} is released",
                NameOf(name, step), stream.steps.live.begin()->first);
  }
  // Streams that have begun must be able to go on, however many more want to.
  const std::uint64_t budget = MetadataBudget(state);
  const bool begun = !stream.steps.live.empty() || stream.history.freed_steps > 0;
  if (state.metadata_bytes + growth.added <= budget - (begun ? 0 : budget / 16)) return {};
  return Fail(Code::kBackpressure,
              "{} must wait: the ledger is full of other steps; release some, or raise the nodes' "
              "--memory",
              NameOf(name, step));
}

bool NextStepAwaitsMetadata(const State& state, const std::string& name, const Stream& stream) {
  if (stream.closed() || stream.steps.live.size() < 2) return false;
  const StagedStep& newest = state.steps.at(stream.steps.live.rbegin()->second);
  const Interned<Declaration>& declared = state.declarations.at(newest.pooled_as());
  const std::uint64_t own = EmptyStepMetadata(newest.declaration()) + EmptyTilingMetadata();
  const Growth growth{own + (declared.references > 1 ? 0 : declared.metadata_bytes),
                      own + declared.metadata_bytes};
  return !CheckMetadataRoom(state, name, stream, stream.End(), growth);
}

bool StreamsAreFew(const State& state) {
  return state.streams.size() <= OwnBudget(state) / (32 * kKiB);
}

bool NewStreamsAwaitMetadata(const State& state) {
  return !StreamsAreFew(state) && state.metadata_bytes > MetadataBudget(state) / 8 * 7;
}

std::uint64_t MetadataToFill(const State& state, const StagedStep& staged) {
  const StagedStep* model = ModelFor(state, staged);
  std::uint64_t like_model = 0;
  if (model != nullptr) {
    const std::uint64_t so_far = model->metadata.puts + model->catalog.puts_metadata;
    like_model = so_far + ForeseenRest(*model, so_far);
  }
  // An eighth more, for uneven puts and for the readers that pin it meanwhile.
  return Excess(std::max(FillingMetadata(state, staged), like_model) / 8 * 9, staged.metadata.puts);
}

bool HasMetadataRoomToFill(const State& state, const StagedStep& staged) {
  const std::uint64_t puts = MetadataToFill(state, staged);
  return BacklogMayAdd(state, state.streams.at(staged.stream), staged.step, {puts, puts});
}

void SpendPromise(State& state, const Stream& stream, StagedStep& staged, std::uint64_t added) {
  staged.metadata.added += added;
  std::uint64_t promise = Excess(staged.metadata.promised, added);
  if (IsNextToFinish(stream, &staged)) {
    const std::uint64_t free = Excess(FinishingLimit(state, stream), TotalWith(state, &staged, 0));
    promise = std::max(promise, std::min(ForeseenRest(staged, staged.metadata.added), free));
  }
  state.PromiseMetadata(staged, promise);
}

Status MakeRoomForWriter(State& state, const Stream& stream, Rank rank) {
  const std::set<Step>& unfinished = stream.steps.unfinished;
  const Step next = unfinished.empty() ? stream.End() : *unfinished.begin();
  const auto must_wait = [&] {
    NoteRefusal(state, stream, next);
    return Fail(Code::kBackpressure,
                "the ledger is full, and has no room for another writer; release some steps, or "
                "raise the nodes' --memory");
  };
  while (const std::uint64_t over = Excess(2 * stream.metadata_bytes, MetadataBudget(state))) {
    const std::int64_t need =
        ReservationFor(state, stream.newest.expected_bytes, stream.newest.participants);
    const bool may_fit = state.loan_bytes + over <= MostLoan(state, need);
    if ((may_fit && BorrowFor(state, stream, next, over)) || ForgetOpens(state, &stream)) continue;
    if (may_fit) return must_wait();
    return Fail(Code::kTooLarge, "nodes cannot track more than {} writers; raise their --memory",
                stream.writers.leases.size());
  }
  const bool is_missing = !unfinished.empty() && ComesFirst(state, stream, next) &&
                          state.FindLive(stream, next)->sealed.Lacks(rank);
  const bool awaited = is_missing || stream.writers.leases.size() < stream.newest.participants;
  const auto borrower = awaited || StreamsAreFew(state) ? std::optional(next) : std::nullopt;
  const auto over = [&] {
    return Excess(state.metadata_bytes + kLeasePageMetadata, MetadataBudget(state));
  };
  if (MakeRoomForCall(state, stream, borrower, over) ||
      (is_missing && over() <= OwnBudget(state) / 3))
    return {};
  return must_wait();
}

Status MakeRoomForPin(State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  const auto over = [&] {
    return Excess(state.metadata_bytes, MetadataBudget(state) + OwnBudget(state));
  };
  // A catalog that has returned with no loan must not keep its own readers out.
  if (MakeRoomForCall(state, stream, staged.step, over) ||
      over() <= Excess(RecalledMetadata(state), state.loan_bytes)) {
    return {};
  }
  NoteRefusal(state, stream, staged.step);
  return Fail(Code::kBackpressure,
              "{} cannot be opened yet: the ledger is full of readers' open steps; release some, "
              "or raise the nodes' --memory",
              staged.Name());
}

bool MakeRoomForSubscription(State& state, const Stream& stream, std::uint64_t bytes,
                             bool awaited) {
  if (bytes == 0) return true;
  const StagedStep* oldest = awaited ? OldestInWindow(state, stream) : nullptr;
  const Step step = oldest != nullptr ? oldest->step : stream.End();
  const auto over = [&] { return Excess(state.metadata_bytes + bytes, MetadataBudget(state)); };
  if (MakeRoomForCall(state, stream, step, over) || (awaited && over() <= OwnBudget(state) / 2))
    return true;
  NoteRefusal(state, stream, step);
  return false;
}

bool BorrowForNewStream(State& state) {
  return StreamsAreFew(state) &&
         Borrow(state, Excess(state.metadata_bytes, MetadataBudget(state)), 0);
}

bool ForgetSpare(State& state, const Stream& stream) {
  if (state.remembered.empty()) return ShedFinishedStreams(state, stream);
  if (!ForgetUnawaited(state, 0)) ForgetRemembered(state, state.remembered.begin()->first);
  return true;
}

bool ForgetUnawaited(State& state, std::size_t keep) {
  // So that a search in vain is short, however many streams have late ranks.
  constexpr std::size_t kMostLooks = 64;
  const std::size_t looks = std::min(Excess(state.remembered.size(), keep), kMostLooks);
  for (const auto& [generation, staged] : std::views::take(state.remembered, looks)) {
    if (AwaitsRepeats(state, state.streams.at(staged.stream))) continue;
    ForgetRemembered(state, generation);
    return true;
  }
  return false;
}

bool ForgetOpens(State& state, const Stream* only) {
  // Their gateways are the likeliest to be serving them still, and only the list refuses a new pin.
  constexpr std::ptrdiff_t kWithdrawnKept = 8;
  for (auto& [name, stream] : state.streams) {
    auto& withdrawn = stream.readers.withdrawn.last;
    auto& early = stream.early_pins.waiting;
    if (only != nullptr && only != &stream) continue;
    if (early.empty() && std::ssize(withdrawn) <= kWithdrawnKept) continue;
    const std::uint64_t before = MetadataOf(stream, name);
    if (early.empty()) {
      const auto kept = withdrawn.end() - kWithdrawnKept;
      stream.readers.withdrawn.pins_from = std::prev(kept)->second;
      withdrawn.erase(withdrawn.begin(), kept);
      withdrawn.shrink_to_fit();
    }
    early.clear();
    // The stream may be in the middle of a command, so the rest of it is not counted anew.
    const std::uint64_t freed = before - MetadataOf(stream, name);
    stream.metadata_bytes -= freed;
    state.stream_metadata_bytes -= freed;
    state.metadata_bytes -= freed;
    return true;
  }
  return false;
}

bool FindMetadataRoom(State& state, const Stream& stream, Step step, const Growth& growth) {
  const std::uint64_t whole = WholeOf(state, stream, step, growth);
  if (whole > StepMetadataLimit(state)) {
    return BorrowFor(state, stream, step, whole - StepMetadataLimit(state)) ||
           ForgetOpens(state, &stream);
  }
  const StagedStep* staged = state.FindLive(stream, step);
  const auto borrow = [&](std::uint64_t bytes) {
    return bytes > 0 && WorthALoan(state, stream, step, growth) &&
           BorrowFor(state, stream, step, bytes);
  };
  const std::uint64_t over = Excess(state.metadata_bytes + growth.added, MetadataBudget(state));
  if (ComesFirst(state, stream, step)) {
    const bool found = ForgetSpare(state, stream) || borrow(over > 0 ? over : growth.added) ||
                       PruneTilings(state, stream) || ForgetOpens(state);
    if (!found && staged == nullptr) NoteRefusal(state, stream, step);
    return found;
  }
  // Steps that come first may have used what this one was promised.
  if (staged != nullptr && growth.added <= staged->metadata.promised)
    return ForgetUnawaited(state, 1) || (over > 0 && BorrowFor(state, stream, step, over));
  const std::uint64_t lacking =
      Excess(LoanForBacklog(state, stream, step, TotalWith(state, staged, growth.added)),
             state.loan_bytes);
  // A backlog can wait, so it forgets nothing in vain, and the last step that was freed stays.
  if (IsTooFarAhead(state, stream, step, growth)) return false;
  const bool found = ForgetUnawaited(state, 1) || borrow(lacking);
  if (!found && staged == nullptr) NoteRefusal(state, stream, step);
  return found;
}

bool TryOverdraw(State& state, const StagedStep& staged, const Growth& growth) {
  const std::uint64_t budget = MetadataBudget(state);
  const StagedStep* last = state.FindStep(state.overdrawn_by);
  const bool taken = last != nullptr && last != &staged && !last->complete() && !last->fill.expired;
  const Stream& stream = state.streams.at(staged.stream);
  if (taken || !ComesFirst(state, stream, staged.step) ||
      WholeOf(state, stream, staged.step, growth) > StepMetadataLimit(state) ||
      state.metadata_bytes + growth.added > budget + OwnBudget(state) / 3) {
    return false;
  }
  state.overdrawn_by = staged.generation;
  return true;
}

bool AwaitsLoan(const State& state) {
  if (state.refused == Refused::kNeeded && LeftToLend(state) > 0) return true;
  return std::ranges::any_of(state.short_of_metadata, [&](Generation generation) {
    const StagedStep& staged = state.steps.at(generation);
    const Stream& stream = state.streams.at(staged.stream);
    const Growth& growth = staged.metadata.short_of.value();
    return MayBorrow(state, stream, staged.step) &&
           !IsTooFarAhead(state, stream, staged.step, growth) &&
           state.loan_bytes + growth.added <= MostLoan(state, ReservationFor(state, staged));
  });
}

void RelieveShortages(State& state) {
  for (const Generation generation : std::set(state.short_of_metadata)) {
    StagedStep& staged = state.steps.at(generation);
    const Stream& stream = state.streams.at(staged.stream);
    const Growth growth = staged.metadata.short_of.value();
    if (staged.room.paused) continue;  // It is judged anew when it is admitted again.
    Status room;
    do {
      room = CheckMetadataRoom(state, staged.stream, stream, staged.step, growth);
    } while (!room && FindMetadataRoom(state, stream, staged.step, growth));
    // A put that has nothing more to wait for goes on, to be refused.
    const bool waits = !room && room.error().code == Code::kBackpressure;
    if (waits && !TryOverdraw(state, staged, growth)) continue;
    // Otherwise its loan would look idle until the put comes again.
    if (room) state.PromiseMetadata(staged, std::max(staged.metadata.promised, growth.added));
    staged.metadata.short_of.reset();
    ++staged.fill.progress;
    ReckonStep(state, staged);
    state.Touch(staged);
  }
}

}  // namespace sluice::core
