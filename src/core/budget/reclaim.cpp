#include "core/budget/reclaim.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <tuple>

#include "core/budget/line.h"
#include "core/budget/victims.h"
#include "core/streams/holders.h"
#include "core/streams/order.h"
#include "core/windows/grants.h"
#include "core/windows/promise.h"
#include "core/windows/quotas.h"

namespace sluice::core {
namespace {

// One past the stream's lowest `count` steps that its window serves.
Step EndOfLowest(const State& state, const Stream& stream, std::uint32_t count) {
  for (const auto& [step, generation] : stream.steps.live) {
    const StagedStep& staged = state.steps.at(generation);
    if (!staged.evicted() && !HasOwnRoom(staged) && --count == 0) return step + 1;
  }
  return stream.End();
}

bool LosesAll(const Yield& yield) { return !yield.reservation; }

// The reservation with which the rest of an admitted step fits in stripes of full width, if that
// is less than it has.
std::optional<std::uint64_t> WithoutMargin(const Prices& prices, const StagedStep& staged) {
  const std::uint64_t lean = staged.contents.stored_bytes + prices.Of(staged).lean;
  if (Outgrown(staged) || RoomToFill(staged, lean) >= staged.room.promised_bytes) return {};
  return lean;
}

// Its own stream's later steps yield even inside the floor, since they cannot be freed before it.
std::vector<Yield> StepsThatYieldTo(State& state, const Stream& stream, Step step,
                                    Margins margins) {
  std::vector<Yield> yields = StepsThatYield(state, IsNewcomer(state, stream), margins);
  std::erase_if(yields, [&](const Yield& yield) {
    return !LosesAll(yield) && yield.staged->step > step &&
           state.FindLive(stream, yield.staged->step) == yield.staged;
  });
  std::set<StagedStep*> listed;
  for (const Yield& yield : yields) listed.insert(yield.staged);
  for (const Step later : std::views::reverse(stream.steps.unfinished)) {
    if (later <= step) break;
    StagedStep* staged = state.FindLive(stream, later);
    if (staged->room.reservation && !listed.contains(staged)) yields.push_back({staged});
  }
  std::ranges::stable_partition(yields, LosesAll);
  const StagedStep* own = state.FindLive(stream, step);
  if (const auto cap = own != nullptr ? MemoryCapOf(state, own->stream) : std::nullopt) {
    std::ranges::stable_partition(
        yields, [&](const Yield& yield) { return Matches(cap->first, yield.staged->stream); });
  }
  return yields;
}

}  // namespace

bool Reclaim(State& state, const Stream& stream, Step step, const std::function<bool()>& fits) {
  if (!IsNeeded(state, stream, step)) return fits();
  Victims victims(state, Need::kVital);
  do {
    if (fits()) return true;
  } while (victims.EvictOne());
  return TakePromises(state, stream, step, Margins::kStay, fits) ||
         (MayTakeMargins(state, stream, step) &&
          TakePromises(state, stream, step, Margins::kYield, fits));
}

bool MayTakeMargins(const State& state, const Stream& stream, Step step) {
  const Step floor_end = EndOfLowest(state, stream, FloorSteps(stream));
  return !IsNewcomer(state, stream) && (step < floor_end || stream.steps.live.empty());
}

bool TakePromises(State& state, const Stream& stream, Step step, Margins margins,
                  const std::function<bool()>& fits) {
  const std::vector<Yield> steps = StepsThatYieldTo(state, stream, step, margins);
  const auto too_few = [&](std::size_t count) {
    const WithoutPromises trial(state, std::span(steps).first(count));
    return (margins == Margins::kYield && FreeRoom(state).wide < 0) || !fits();
  };
  if (too_few(steps.size())) return false;
  const auto counts = std::views::iota(std::size_t{0}, steps.size() + 1);
  const std::size_t enough = *std::ranges::partition_point(counts, too_few);
  for (const auto& [staged, reservation] : std::span(steps).first(enough)) {
    staged->room.paused = !reservation && !staged->contents.puts.empty();
    SetReservation(state, *staged, reservation);
    state.changes->room = true;
  }
  return true;
}

std::vector<Yield> StepsThatYield(State& state, bool to_newcomer, Margins margins) {
  std::vector<StagedStep*> others;
  std::map<std::tuple<bool, bool, std::size_t, Generation>, StagedStep*, std::greater<>> ordered;
  std::optional<Grants> grants;
  const auto lacks_place = [&](const StagedStep& staged) {
    return (grants ? *grants : grants.emplace(state)).IsBeyondWindow(staged);
  };
  for (const Stream& stream : std::views::values(state.streams)) {
    if (stream.steps.unfinished.empty()) continue;
    const Step floor_end = EndOfLowest(state, stream, FloorSteps(stream));
    const Step window_end = EndOfLowest(state, stream, WindowSteps(stream));
    std::size_t place = 0;
    for (const Step step : stream.steps.unfinished) {
      StagedStep& staged = *state.FindLive(stream, step);
      if (!staged.room.reservation) continue;
      const bool beyond = step >= window_end;
      ++place;
      if (IsAbandoned(staged) || (step >= floor_end && !IsNeeded(state, stream, step) &&
                                  (beyond || !to_newcomer || lacks_place(staged)))) {
        ordered[{IsAbandoned(staged), beyond, place, staged.generation}] = &staged;
      } else if (margins == Margins::kYield) {
        others.push_back(&staged);
      }
    }
  }
  std::vector<Yield> yields;
  for (StagedStep* staged : std::views::values(ordered)) yields.push_back({staged});
  if (others.empty()) return yields;
  std::ranges::sort(others, std::greater(), &StagedStep::generation);
  const Prices prices(state);
  for (StagedStep* staged : others) {
    if (const auto lean = WithoutMargin(prices, *staged)) yields.push_back({staged, lean});
  }
  return yields;
}

WithoutPromises::WithoutPromises(State& state, std::span<const Yield> yields) : state_(state) {
  promises_.reserve(yields.size());
  for (const auto& [staged, reservation] : yields) {
    const StepRoom room{.reservation = reservation,
                        .promised_bytes = RoomToFill(*staged, reservation.value_or(0)),
                        .paused = !reservation && !staged->contents.puts.empty()};
    promises_.push_back({staged, room, reservation ? staged->metadata.promised : 0});
  }
  Swap();
}

WithoutPromises::~WithoutPromises() { Swap(); }

void WithoutPromises::Swap() {
  for (auto& [staged, room, metadata] : promises_) {
    state_.promised_bytes += room.promised_bytes - staged->room.promised_bytes;
    std::swap(staged->room, room);
    state_.PromiseMetadata(*staged, std::exchange(metadata, staged->metadata.promised));
  }
}

}  // namespace sluice::core
