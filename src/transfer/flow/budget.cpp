#include "transfer/flow/budget.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

constexpr Duration kLeastTarget = 5ms;
constexpr std::uint64_t kUsualRequestBytes = 256 * kKiB;
// Added to the target when the budget is one such request.
constexpr Duration kLoneRequestAllowance = 40ms;
constexpr Duration kLongestRest = 250ms;

// No switch overflows with less in its queue than these.
constexpr Duration kShallowestQueue = 250us;
constexpr std::uint64_t kShallowestQueueBytes = 512 * kKiB;
// A LossShare counts in these parts, over about so many answers.
constexpr int kLossParts = 1 << 15;
constexpr int kLossMemory = 32;
// Packets that merely overtake each other look like losses, in up to 4% of the answers.
constexpr double kTolerableLossShare = 1.0 / 8;
// Loss alone takes at most a quarter off the budget in a round trip.
constexpr double kLeastSlackOfLoss = -0.5;

// TCP's window doubles from ten packets of 1,500 bytes to a usual request in this many round trips.
constexpr int kOpeningRounds = 5;

}  // namespace

// Each of those rounds meets the queue aside again. But all of a follower's time counts as its
// body's, and to forgive it so much would hide any queue.
Duration QueuedIn(const RoundTrip& trip, Duration path, Duration aside) {
  const Duration opening = kOpeningRounds * (trip.followed() ? path : path + aside);
  return std::max<Duration>(trip.whole - path - aside - std::min(trip.streaming, opening), 0s);
}

bool ShowsOverflow(const RoundTrip& trip, Legs legs) {
  const Duration first_byte = trip.followed() ? legs.back : trip.Prompt() - legs.path;
  return first_byte >= kShallowestQueue;
}

LossShare NextLossShare(LossShare share, Delay delay) {
  const int parts = std::min(static_cast<int>(share), kLossParts);
  return static_cast<LossShare>(parts +
                                ((delay.overflowed ? kLossParts : 0) - parts) / kLossMemory);
}

// It rises within a round trip, or within so many answers if that is sooner.
Duration NextLeastQueued(Duration least, std::uint64_t budget, std::uint64_t bytes, Delay delay) {
  constexpr std::uint64_t kMostAnswers = 16;
  const auto answers = static_cast<int>(std::clamp<std::uint64_t>(budget / bytes, 1, kMostAnswers));
  least = std::clamp<Duration>(least, 0s, delay.queued);
  return least + (delay.queued - least) / answers;
}

Delay WithoutNoise(Delay delay, Duration least_queued, std::uint64_t budget) {
  const Duration borne_out = std::max(2 * least_queued, TargetFor(budget, delay.path));
  delay.queued = std::min(delay.queued, borne_out);
  return delay;
}

Duration TargetFor(std::uint64_t budget, Duration path) {
  return kLeastTarget + path / 2 + kLoneRequestAllowance * kUsualRequestBytes / budget;
}

std::uint64_t NextBudget(std::uint64_t budget, std::uint64_t bytes, Delay delay,
                         LossShare loss_share) {
  const Duration target = TargetFor(budget, delay.path);
  double slack = std::max(std::chrono::duration<double>(target - delay.queued) / target, -1.0);
  if (budget > kShallowestQueueBytes) {
    const double of_tolerable = static_cast<int>(loss_share) / (kLossParts * kTolerableLossShare);
    slack = std::min(slack, std::max(1 - of_tolerable, kLeastSlackOfLoss));
  }
  const auto step = static_cast<double>(std::min(bytes, budget)) * slack / 2;
  return std::clamp(static_cast<std::uint64_t>(static_cast<double>(budget) + step),
                    kLeastBudgetBytes, kMostBudgetBytes);
}

Duration RestAfter(std::uint64_t budget, std::uint64_t bytes, Delay delay) {
  const std::uint64_t request = std::min(bytes, kUsualRequestBytes);
  if (request <= budget) return {};
  return std::min<Duration>((delay.path + delay.queued) * (request - budget) / budget,
                            kLongestRest);
}

}  // namespace sluice::transfer
