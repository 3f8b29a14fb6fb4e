// What a node measures of itself, so that the leader can tell why its answers are slow.
#pragma once

#include <optional>

#include "node/timeouts.h"
#include "wire/health_messages.h"

namespace sluice::node {

class VitalsMeter {
 public:
  // Call it every kTickPeriod, with all the payload that the node has ever sent and received.
  void Tick(Instant now, std::uint64_t payload_bytes) {
    const Duration elapsed = now - std::exchange(ticked_at_, now).value_or(now);
    const std::uint64_t moved = payload_bytes - std::exchange(payload_bytes_, payload_bytes);
    if (elapsed <= 0s) return;
    // Work that arrives during a stall waits for half of it, and a long stall holds up more work.
    Blend(lateness_ms_, std::max(elapsed - kTickPeriod, Duration()) / 2.0ms, elapsed / 1.0s);
    const long double bytes_per_s = static_cast<double>(moved) / (elapsed / 1.0s);
    Blend(burst_, bytes_per_s, elapsed / 200.0ms);
    Blend(steady_, bytes_per_s, elapsed / 2.0s);
  }

  [[nodiscard]] wire::Vitals vitals() const {
    return {std::chrono::duration_cast<Duration>(lateness_ms_ * 1.0ms),
            static_cast<std::uint64_t>(burst_), static_cast<std::uint64_t>(steady_)};
  }

 private:
  static void Blend(long double& mean, long double value, long double weight) {
    mean += (value - mean) * std::min(weight, 1.0L);
  }

  std::optional<Instant> ticked_at_;
  std::uint64_t payload_bytes_ = 0;
  long double lateness_ms_ = 0;
  long double burst_ = 0;
  long double steady_ = 0;
};

}  // namespace sluice::node
