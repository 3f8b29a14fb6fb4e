#include "transfer/flow/budget.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

constexpr Duration kLeastTarget = 5ms;
constexpr std::uint64_t kUsualRequestBytes = 256 * kKiB;
// Added to the target when the budget is one such request.
constexpr Duration kLoneRequestAllowance = 40ms;
constexpr Duration kLongestRest = 250ms;

// TCP's window doubles from ten packets of 1,500 bytes to a usual request in this many round trips.
constexpr int kOpeningRounds = 5;

}  // namespace

Duration QueuedIn(RoundTrip trip, Duration path) {
  return std::max<Duration>(trip.whole - path - std::min(trip.streaming, kOpeningRounds * path),
                            0s);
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
  return {delay.path, std::min(delay.queued, borne_out)};
}

Duration TargetFor(std::uint64_t budget, Duration path) {
  return kLeastTarget + path / 2 + kLoneRequestAllowance * kUsualRequestBytes / budget;
}

std::uint64_t NextBudget(std::uint64_t budget, std::uint64_t bytes, Delay delay) {
  const Duration target = TargetFor(budget, delay.path);
  const double slack =
      std::max(std::chrono::duration<double>(target - delay.queued) / target, -1.0);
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
