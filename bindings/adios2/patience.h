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

enum class Presence : std::uint8_t { kThere, kBack, kAway };

// A node that has no leader says so at once.
inline Presence AwaitCluster(const Patience& patience, Timeout within) {
  const auto out_of_reach = [&](const BufferStatus& step) {
    return step.stranded && patience.reading == std::pair(step.stream, step.step);
  };
  using Clock = std::chrono::steady_clock;
  Presence presence = Presence::kThere;
  for (const Clock::time_point began = Clock::now();; std::this_thread::sleep_for(kStatusPeriod)) {
    const Timeout left = within - std::chrono::floor<Timeout>(Clock::now() - began);
    if (left <= Timeout()) return Presence::kAway;
    const Result<ClusterStatus> status = patience.client.GetStatus(
        presence == Presence::kThere ? std::min(left, kLeastPatience) : left);
    if (status && status->has_quorum && std::ranges::none_of(status->buffers, out_of_reach))
      return presence;
    presence = Presence::kBack;
  }
}

// Repeats `call(timeout)` until it has a final result, or the cluster is away. A call that is only
// slow ends as unavailable too, so the cluster is asked, and if it answers the call gets longer.
template <class Call>
auto Patiently(const Patience& patience, Call call) {
  const Timeout for_cluster = std::max(patience.for_cluster, kLeastPatience);
  int returns = 0;
  for (Timeout each = for_cluster;;) {
    auto result = call(each);
    if (result || !IsRetryable(result.error().code)) return result;
    if (result.error().code != Code::kUnavailable) {
      each = for_cluster;
      continue;
    }
    const Presence presence = AwaitCluster(patience, for_cluster);
    if (presence == Presence::kAway) return result;
    // A cluster that always seems to have just come back may only be slow itself.
    const bool slow = presence == Presence::kThere || ++returns % 4 == 0;
    if (slow && each < kForever / 2) each *= 2;
  }
}

// For calls that have timeouts of their own, and are repeated by the program.
class Absence {
 public:
  using Clock = std::chrono::steady_clock;

  // A call's result, which becomes final once the cluster has been away for too long.
  template <class T>
  Result<T> Judge(const Patience& patience, Clock::time_point began, Result<T> result) {
    if (result || result.error().code != Code::kUnavailable) {
      last_.reset();
      return result;
    }
    const Timeout for_cluster = std::max(patience.for_cluster, kLeastPatience);
    // The cluster may have been back while the program did something else for long.
    const Clock::duration unseen =
        std::min<Clock::duration>(began - last_.value_or(began), for_cluster / 4);
    away_ = (last_ ? away_ + unseen : Clock::duration()) + (Clock::now() - began);
    last_ = Clock::now();
    if (away_ < for_cluster) return result;
    last_.reset();
    if (AwaitCluster(patience, kLeastPatience) == Presence::kAway)
      result.error().code = Code::kSystem;
    return result;
  }

 private:
  std::optional<Clock::time_point> last_;  // Of the calls in a row that found no cluster.
  Clock::duration away_{};
};

}  // namespace sluice::adios
