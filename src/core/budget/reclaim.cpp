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

// Its own stream's later steps yield even inside the floor, since they cannot be freed before it.
std::vector<StagedStep*> StepsThatYieldTo(State& state, const Stream& stream, Step step) {
  std::vector<StagedStep*> steps = StepsThatYield(state, IsNewcomer(state, stream));
  const std::set<StagedStep*> listed(steps.begin(), steps.end());
  for (const Step later : std::views::reverse(stream.steps.unfinished)) {
    if (later <= step) break;
    StagedStep* staged = state.FindLive(stream, later);
    if (staged->room.reservation && !listed.contains(staged)) steps.push_back(staged);
  }
  const StagedStep* own = state.FindLive(stream, step);
  if (const auto cap = own != nullptr ? MemoryCapOf(state, own->stream) : std::nullopt) {
    std::ranges::stable_partition(
        steps, [&](const StagedStep* staged) { return Matches(cap->first, staged->stream); });
  }
  return steps;
}

}  // namespace

bool Reclaim(State& state, const Stream& stream, Step step, const std::function<bool()>& fits) {
  if (!IsNeeded(state, stream, step)) return fits();
  Victims victims(state, Need::kVital);
  do {
    if (fits()) return true;
  } while (victims.EvictOne());
  return TakePromises(state, stream, step, fits);
}

bool TakePromises(State& state, const Stream& stream, Step step,
                  const std::function<bool()>& fits) {
  const std::vector<StagedStep*> steps = StepsThatYieldTo(state, stream, step);
  const auto too_few = [&](std::size_t count) {
    const WithoutPromises trial(state, std::span(steps).first(count));
    return !fits();
  };
  if (too_few(steps.size())) return false;
  const auto counts = std::views::iota(std::size_t{0}, steps.size() + 1);
  const std::size_t enough = *std::ranges::partition_point(counts, too_few);
  for (StagedStep* staged : std::span(steps).first(enough)) {
    staged->room.paused = !staged->contents.puts.empty();
    SetReservation(state, *staged, std::nullopt);
    state.changes->room = true;
  }
  return true;
}

std::vector<StagedStep*> StepsThatYield(State& state, bool to_newcomer) {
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
      }
    }
  }
  const auto steps = std::views::values(ordered);
  return {steps.begin(), steps.end()};
}

WithoutPromises::WithoutPromises(State& state, std::span<StagedStep* const> steps) : state_(state) {
  promises_.reserve(steps.size());
  for (StagedStep* staged : steps) {
    promises_.push_back({staged, {.reservation = {}, .paused = !staged->contents.puts.empty()}});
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
