// Counts of durations, for the metrics.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace sluice::node {

struct TimeHistogram {
  static constexpr std::array kBoundsInSeconds{0.003, 0.01, 0.03, 0.1,  0.3,  1.,
                                               3.,    10.,  30.,  100., 300., 1000.};

  std::array<std::uint32_t, kBoundsInSeconds.size() + 1> counts{};  // The last is of longer ones.
  double seconds = 0;

  void Add(std::uint64_t microseconds) {
    const double taken = static_cast<double>(microseconds) / 1e6;
    ++counts[std::ranges::lower_bound(kBoundsInSeconds, taken) - kBoundsInSeconds.begin()];
    seconds += taken;
  }
};

}  // namespace sluice::node
