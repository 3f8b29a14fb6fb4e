// What a step asks of memory. Margins and forecasts size windows and reservations, but they never
// refuse a step, nor hold one that readers need.
#pragma once

#include <limits>

#include "core/cluster/room.h"
#include "core/records/state.h"

namespace sluice::core {

inline constexpr std::int64_t kNoCap = std::numeric_limits<std::int64_t>::max();

// What becomes of the room that steps and floors have only in case a host is lost.
enum class Margins : bool { kStay, kYield };

struct Price {
  std::int64_t wanted = 0;  // With the margins and forecasts that its stream's floor has room for.
  std::int64_t narrow = 0;  // With no forecast, in stripes that leave out one more host.
  std::int64_t least = 0;   // With neither. Only `wide` room holds that.
  std::int64_t lean = 0;    // With the forecasts, but no margin. It too needs that room.

  [[nodiscard]] bool FitsIn(const Room& room, std::int64_t steps = 1) const {
    return narrow <= room.all / steps || least <= room.wide / steps;
  }
};

// Works out prices for one state.
class Prices {
 public:
  explicit Prices(const State& state);

  // Of what an unfinished step has yet to store.
  [[nodiscard]] Price Of(const StagedStep& staged) const;
  // Of each step of the stream's window, under this cap on memory.
  [[nodiscard]] Price OfNextStep(const Stream& stream, std::int64_t cap) const;
  // The same for the largest that it has had, or 0 if that could no longer fit.
  [[nodiscard]] Price OfLargestStep(const Stream& stream, std::int64_t cap) const;
  // The cap, or more if the stream has been running under it and its stripes have since narrowed.
  [[nodiscard]] std::int64_t CapFor(const Stream& stream, const Load& step, std::int64_t cap) const;

 private:
  // `likely` is `sure` with a guess at its index lists, and a step like it has `taken` so much.
  [[nodiscard]] Price Of(const Stream& stream, const Load& sure, const Load& likely,
                         std::int64_t taken, std::int64_t cap) const;
  [[nodiscard]] Price OfWhole(const StagedStep& staged, std::int64_t cap) const;

  const State& state_;
  std::size_t live_domains_;
  std::size_t staying_domains_;
  StripePolicy policy_;
  Room empty_;
};

[[nodiscard]] inline std::int64_t RoomToAdmit(const State& state, const StagedStep& staged) {
  return Prices(state).Of(staged).wanted;
}

// It is taken to be like the one that was declared last.
[[nodiscard]] Load NextStepOf(const Stream& stream);

// Those that are in use, and have had steps that the nodes which stay could not hold. In order.
[[nodiscard]] std::vector<std::string_view> StreamsTooLargeToGoOn(const State& state);
// Refuses a step whose window the cluster, or a quota, could never hold. A stream's first must fit
// beside the reserve for a lost host. Once it is under way, it may count on that.
[[nodiscard]] Status CheckWindowFits(const State& state, const std::string& stream, Step step,
                                     const Declaration& declaration);

}  // namespace sluice::core
