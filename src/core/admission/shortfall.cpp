#include "core/admission/shortfall.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "core/admission/line.h"
#include "core/admission/promise.h"
#include "core/admission/room.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

struct Claimant {
  bool abandoned = false;  // It expired with no put.
  std::size_t place = 0;   // Among its stream's.
  bool due = false;
  Buffer* buffer = nullptr;
  std::int64_t reservation = 0;
  std::int64_t need = 0;

  [[nodiscard]] auto order() const {
    return std::tuple(abandoned, place, !due, buffer->generation);
  }
};

std::vector<Claimant> Claimants(State& state) {
  std::vector<Claimant> claimants;
  for (const Stream& stream : std::views::values(state.streams)) {
    std::size_t place = 0;
    for (const Step step : stream.unfinished) {
      Buffer& buffer = *state.FindLive(stream, step);
      if (!buffer.reservation && !IsSuspended(buffer)) continue;
      const std::uint64_t reservation =
          buffer.reservation ? *buffer.reservation : RoomToResume(state, buffer);
      claimants.push_back({IsAbandoned(buffer), place++, IsDue(state, buffer), &buffer,
                           static_cast<std::int64_t>(reservation),
                           static_cast<std::int64_t>(RoomToFill(buffer, reservation))});
    }
  }
  std::ranges::sort(claimants, {}, &Claimant::order);
  return claimants;
}

}  // namespace

std::uint64_t RoomToResume(const State& state, const Buffer& buffer) {
  const Buffer* model = ModelFor(state, buffer);
  return std::max<std::uint64_t>(ReservationFor(state, buffer),
                                 model != nullptr && model->complete() ? model->stored_bytes : 0);
}

bool ShareOutShortfall(State& state, Victims& victims) {
  const auto suspended = [&](Generation waiting) { return IsSuspended(state.buffers.at(waiting)); };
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
    const Buffer& buffer = state.buffers.at(waiting);
    return !buffer.expired && !IsSuspended(buffer) && IsDue(state, buffer);
  });
  bool changed = false;
  std::int64_t room = unfilled();
  std::set<std::string_view> held;
  for (const Claimant& claimant : claimants) {
    Buffer& buffer = *claimant.buffer;
    // A need is only foreseen, and nothing comes before this step, so it may as well try.
    const bool first = &claimant == &claimants.front() && claimant.due;
    const auto fits = [&](std::int64_t bytes) {
      return !held.contains(buffer.stream) && bytes <= std::max<std::int64_t>(room, 0);
    };
    bool goes_on = first || fits(claimant.need);
    if (goes_on) {
      room -= claimant.need;
    } else {
      // Only further puts can correct a forecast, so a backlog may still fill its reservation.
      // Nothing is admitted meanwhile, so it gives way to any step that a reader needs.
      const auto left = claimant.reservation - static_cast<std::int64_t>(buffer.stored_bytes);
      goes_on = !claimant.due && !due_waits && left > 0 && fits(left);
      if (goes_on) room -= left;
      held.insert(buffer.stream);
    }
    if (goes_on == buffer.reservation.has_value()) continue;
    SetReservation(state, buffer,
                   goes_on ? std::optional<std::uint64_t>(claimant.reservation) : std::nullopt);
    buffer.gave_way = !goes_on && claimant.due && !claimant.abandoned;
    changed = true;
  }
  return changed;
}

}  // namespace sluice::core
