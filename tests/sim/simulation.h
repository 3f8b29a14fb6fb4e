// One run: a cluster, its ranks and a storm of faults, all drawn from a seed.
#pragma once

#include "sim/report.h"

namespace sluice::sim {

// What is chosen for all seeds, and not drawn.
struct Variant {
  std::size_t cards = 1;
  bool small_steps = false;
  bool racks = false;
  bool whole_puts = false;
  bool lost_voters = false;
  bool crowded = false;
};

// Checks the promises after every event. Once the faults are over, every step must be put, read and
// freed, and the cluster must end up protected and empty. If hosts have several `cards`, some
// are unplugged too, never of two networks at once.
[[nodiscard]] Report Simulate(std::uint64_t seed, bool verbose, const Variant& variant);

}  // namespace sluice::sim
