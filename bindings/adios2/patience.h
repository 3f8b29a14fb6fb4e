// How long an engine waits: without end for room and for other programs, but not for a dead
// cluster.
#pragma once

#include <algorithm>
#include <chrono>
#include <optional>
#include <string>
#include <thread>
#include <utility>

#include "sluice/client.h"

namespace sluice::adios {

inline constexpr Timeout kLeastPatience = std::chrono::seconds(1);
inline constexpr Timeout kStatusPeriod{200};

struct Patience {
  Client client;
  Timeout for_cluster;
  // The stream and step that are being read, if any. Without their nodes, the cluster is as good as
  // away.
  std::optional<std::pair<std::string, Step>> reading{};
};

// A node that has no leader says so at once.
inline bool ComesBack(const Patience& patience, Timeout within) {
  const auto out_of_reach = [&](const BufferStatus& step) {
    return step.stranded && patience.reading == std::pair(step.stream, step.step);
  };
  using Clock = std::chrono::steady_clock;
  for (const Clock::time_point began = Clock::now();; std::this_thread::sleep_for(kStatusPeriod)) {
    const Timeout left = within - std::chrono::floor<Timeout>(Clock::now() - began);
    if (left <= Timeout()) return false;
    const Result<ClusterStatus> status = patience.client.GetStatus(left);
    if (status && status->has_quorum && std::ranges::none_of(status->buffers, out_of_reach))
      return true;
  }
}

// Repeats `call(timeout)` until it has a final result, or the cluster is away. A call that is only
// slow ends as unavailable too, so the cluster is asked, and if it answers the call gets longer.
template <class Call>
auto Patiently(const Patience& patience, Call call) {
  const Timeout for_cluster = std::max(patience.for_cluster, kLeastPatience);
  for (Timeout each = for_cluster;;) {
    auto result = call(each);
    if (result || !IsRetryable(result.error().code)) return result;
    if (result.error().code != Code::kUnavailable) continue;
    if (!ComesBack(patience, for_cluster)) return result;
    if (each < kForever / 2) each *= 2;
  }
}

}  // namespace sluice::adios
