// How many bytes a host keeps in flight. Pure functions.
//
// The budget follows the time that requests stand in queues. A short standing queue shows that the
// slowest part of the path is busy, whether that is a link or a processor, and however fast it is.
// A long one would overflow, and would hold up the control messages that share the path.
#pragma once

#include "base/basics.h"
#include "transfer/flow/round_trip.h"

namespace sluice::transfer {

inline constexpr std::uint64_t kFirstBudgetBytes = 2 * kMiB;
inline constexpr std::uint64_t kLeastBudgetBytes = 32 * kKiB;
inline constexpr std::uint64_t kMostBudgetBytes = 4 * kGiB;

struct Legs {
  Duration path{};   // What the quickest request to that node takes.
  Duration there{};  // How long the request's first byte stood in queues,
  Duration back{};   // and the reply's.
};

// A request's round trip, in parts.
struct Delay {
  Duration path{};
  Duration queued{};  // In queues that a smaller budget would shorten.
  Duration aside{};   // In others: see journal/puts-first.md.
  bool overflowed = false;
};

// A new or idle connection needs several round trips to open its window, which is no queue, so that
// much of a body's time is left out.
[[nodiscard]] Duration QueuedIn(const RoundTrip& trip, Duration path, Duration aside);

// A packet that is lost where nothing queues is lost by chance, and a smaller budget is no cure.
[[nodiscard]] bool ShowsOverflow(const RoundTrip& trip, Legs legs);

// A switch may hold less than the queue that a host aims for. So the budget also keeps down the
// share of the latest answers that met an overflow. See journal/heeding-loss.md.
enum class LossShare : std::uint16_t {};
[[nodiscard]] LossShare NextLossShare(LossShare share, Delay delay);

// A queue delays every request, and pauses on the way delay only some. So a delay shrinks the
// budget only as far as the least of the latest bears it out. See journal/noisy-hosts.md.
[[nodiscard]] Duration NextLeastQueued(Duration least, std::uint64_t budget, std::uint64_t bytes,
                                       Delay delay);
[[nodiscard]] Delay WithoutNoise(Delay delay, Duration least_queued, std::uint64_t budget);

// The queueing that a host aims for. It is longer for a smaller budget, so hosts that share a queue
// come to equal budgets, and a delay that is not of a host's making cannot starve it.
[[nodiscard]] Duration TargetFor(std::uint64_t budget, Duration path);

// The budget after a request of `bytes` has been answered. In a round trip it moves by up to half.
[[nodiscard]] std::uint64_t NextBudget(std::uint64_t budget, std::uint64_t bytes, Delay delay,
                                       LossShare loss_share);

// A budget of less than one request is a pause between requests.
[[nodiscard]] Duration RestAfter(std::uint64_t budget, std::uint64_t bytes, Delay delay);

}  // namespace sluice::transfer
