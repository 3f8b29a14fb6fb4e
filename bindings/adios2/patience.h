// How long an engine waits: without end for room and for other programs, but not for a dead
// cluster.
#pragma once

#include <algorithm>
#include <utility>

#include "sluice/model.h"

namespace sluice::adios {

inline constexpr Timeout kLeastPatience = std::chrono::seconds(1);

// Repeats `call(timeout)` until it has a final result, or finds the cluster unavailable twice in
// a row. Once would not do: a long wait for room may run out during an election.
template <class Call>
auto Patiently(Timeout for_cluster, Call call) {
  const Timeout each = std::max(for_cluster, kLeastPatience);
  for (bool was_away = false;;) {
    auto result = call(each);
    if (result || !IsRetryable(result.error().code)) return result;
    const bool away = result.error().code == Code::kUnavailable;
    if (std::exchange(was_away, away) && away) return result;
  }
}

}  // namespace sluice::adios
