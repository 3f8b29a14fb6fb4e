#include "core/admission/shortfall.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "core/budget/line.h"
#include "core/cluster/room.h"
#include "core/streams/order.h"
#include "core/windows/promise.h"

namespace sluice::core {
namespace {

struct Claimant {
  bool abandoned = false;  // It expired with no put.
  bool needed = false;
  std::size_t place = 0;  // Among its stream's.
  bool due = false;
  StagedStep* staged = nullptr;
  std::int64_t reservation = 0;
  std::int64_t need = 0;

  [[nodiscard]] auto order() const {
    return std::tuple(abandoned, !needed, place, !due, staged->generation);
  }
};

std::vector<Claimant> Claimants(State& state) {
  std::vector<Claimant> claimants;
  for (const Stream& stream : std::views::values(state.streams)) {
    std::size_t place = 0;
    for (const Step step : stream.steps.unfinished) {
      StagedStep& staged = *state.FindLive(stream, step);
      if (!staged.room.reservation && !staged.suspended()) continue;
      const std::uint64_t reservation =
          staged.room.reservation ? *staged.room.reservation : RoomToResume(state, staged);
      claimants.push_back({IsAbandoned(staged), IsNeeded(state, stream, step), place++,
                           IsDue(state, staged), &staged, static_cast<std::int64_t>(reservation),
                           static_cast<std::int64_t>(RoomToFill(staged, reservation))});
    }
  }
  std::ranges::sort(claimants, {}, &Claimant::order);
  return claimants;
}

}  // namespace

std::uint64_t RoomToResume(const State& state, const StagedStep& staged) {
  const StagedStep* model = ModelFor(state, staged);
  return std::max<std::uint64_t>(
      ReservationFor(state, staged),
      model != nullptr && model->complete() ? model->contents.stored_bytes : 0);
}

bool ShareOutShortfall(State& state, Victims& victims) {
  const auto suspended = [&](Generation waiting) { return state.steps.at(waiting).suspended(); };
  if (!Overpromised(state) && std::ranges::none_of(state.line.value, suspended)) return false;

  const std::vector<Claimant> claimants = Claimants(state);
  std::int64_t wanted = 0;
  for (const Claimant& claimant : claimants) wanted += claimant.need;
  const auto unfilled = [&] {
    return FreeRoom(state).all + static_cast<std::int64_t>(state.promised_bytes);
  };
  while (unfilled() < wanted && victims.EvictOne()) {
  }

  const bool due_waits = std::ranges::any_of(state.line.value, [&](Generation waiting) {
    const StagedStep& staged = state.steps.at(waiting);
    return !staged.fill.expired && !staged.suspended() && IsDue(state, staged);
  });
  bool changed = false;
  std::int64_t room = unfilled();
  std::set<std::string_view> held;
  for (const Claimant& claimant : claimants) {
    StagedStep& staged = *claimant.staged;
    // A need is only foreseen, and nothing comes before this step, so it may as well try.
    const bool first = &claimant == &claimants.front() && claimant.due;
    const auto fits = [&](std::int64_t bytes) {
      return !held.contains(staged.stream) && bytes <= std::max<std::int64_t>(room, 0);
    };
    bool goes_on = first || fits(claimant.need);
    if (goes_on) {
      room -= claimant.need;
    } else {
      // Only further puts can correct a forecast, so a backlog may still fill its reservation.
      // Nothing is admitted meanwhile, so it gives way to any step that a reader needs.
      const auto left =
          claimant.reservation - static_cast<std::int64_t>(staged.contents.stored_bytes);
      goes_on = !claimant.due && !due_waits && left > 0 && fits(left);
      if (goes_on) room -= left;
      held.insert(staged.stream);
    }
    if (goes_on == staged.room.reservation.has_value()) continue;
    SetReservation(state, staged,
                   goes_on ? std::optional<std::uint64_t>(claimant.reservation) : std::nullopt);
    staged.room.gave_way = !goes_on && claimant.due && !claimant.abandoned;
    changed = true;
  }
  return changed;
}

}  // namespace sluice::core
