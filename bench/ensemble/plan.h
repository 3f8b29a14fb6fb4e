// What one trial of the ensemble runs, and the memory in which its processes keep the score.
#pragma once

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <string>
#include <vector>

#include "base/basics.h"
#include "harness/board.h"

namespace sluice::ensemble {

using bench::Nanos;

inline constexpr std::uint32_t kMostMembers = 1000;
inline constexpr std::uint32_t kMostSteps = 1000;
inline constexpr Nanos kNanosPerMs = 1'000'000;

struct Plan {
  std::uint32_t members = 155;
  std::uint32_t ranks = 48;
  std::uint32_t ranks_per_client = 12;
  std::uint64_t rank_bytes = 256 * kKiB;
  std::uint32_t steps = 6;  // After step 0, which makes the connections and is not timed.
  std::uint32_t period_ms = 5000;
  bool together = false;     // Otherwise the members put at even intervals through each period.
  std::uint32_t deaths = 1;  // Of members, in each step.
  std::uint32_t readers = 10;
  std::uint32_t neighbour_processes = 10;  // 0: there is no neighbour.
  std::uint64_t neighbour_rank_bytes = 4 * kMiB;

  // Files of network namespaces, which are dealt to the processes. Empty: this process's own.
  std::vector<std::string> member_hosts{};
  std::vector<std::string> reader_hosts{};
  std::vector<std::string> neighbour_hosts{};
  std::string prefix{};  // Of its streams, which must be new to the cluster.

  [[nodiscard]] std::string StreamOf(std::uint32_t member) const {
    return fmt::format("{}-member-{}", prefix, member);
  }
  [[nodiscard]] std::string NeighbourStream() const { return prefix + "-neighbour"; }
  // From the start of the timed steps.
  [[nodiscard]] Nanos DueAt(std::uint32_t member, Step step) const {
    const Nanos period = period_ms * kNanosPerMs;
    return static_cast<Nanos>(step - 1) * period + (together ? 0 : period * member / members);
  }
  [[nodiscard]] bool Dies(std::uint32_t member, Step step) const {
    constexpr std::uint64_t kStride = 37;
    return step > 0 && (member + step * kStride) % members < deaths;
  }
};

// All zeros at first.
struct Score {
  struct Put {
    std::atomic<Nanos> stall;
    std::atomic<Nanos> died_at;
    std::atomic<Nanos> ended_at;
  };

  std::atomic<std::uint32_t> warm_readers;  // Those that have released step 0.
  std::atomic<bool> memory_is_full;
  std::atomic<Nanos> began_at;
  std::atomic<std::uint64_t> neighbour_bytes;
  std::atomic<std::uint64_t> verified_bytes;
  std::array<std::array<Put, kMostSteps + 1>, kMostMembers> puts;
};

}  // namespace sluice::ensemble
