// The order in which reads get the flash device.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "base/striping.h"
#include "io/loop.h"

namespace sluice::store {

// Repair goes first, since until it ends one more loss destroys data. Then whoever is furthest
// behind: in the oldest step, and nearest the start of its put. That keeps a backlog's readers
// together, so what one of them has fetched is still cached for the rest. A read that has waited
// long gets one turn in a few, so none starves. Not thread-safe.
template <class Read>
class ReadQueue {
 public:
  static constexpr Duration kOverdueAfter = 1s;
  static constexpr std::uint64_t kTurnsPerOverdueRead = 8;

  void Push(const FragmentId& id, Instant now, Read read, bool for_repair = false) {
    const Place place{!for_repair, id.generation, id.index, ++arrivals_};
    by_place_.emplace(place, std::move(read));
    by_arrival_.emplace(arrivals_, Arrival{now, place});
  }

  [[nodiscard]] std::optional<Read> Pop(Instant now) {
    if (by_place_.empty()) return std::nullopt;
    const Arrival& first = by_arrival_.begin()->second;
    const bool overdue = ++turns_ % kTurnsPerOverdueRead == 0 && now - first.at >= kOverdueAfter;
    auto next = overdue ? by_place_.extract(first.place) : by_place_.extract(by_place_.begin());
    by_arrival_.erase(std::get<3>(next.key()));
    return std::move(next.mapped());
  }

 private:
  // Whether it yields to repair, its step and fragment, and its arrival.
  using Place = std::tuple<bool, Generation, std::uint32_t, std::uint64_t>;
  struct Arrival {
    Instant at;
    Place place;
  };

  std::map<Place, Read> by_place_;
  std::map<std::uint64_t, Arrival> by_arrival_;
  std::uint64_t arrivals_ = 0;
  std::uint64_t turns_ = 0;
};

}  // namespace sluice::store
