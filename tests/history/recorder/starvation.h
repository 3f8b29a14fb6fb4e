// How long this process could have run, but had no core. The kernel counts that for each thread.
#pragma once

#include <chrono>

namespace sluice::history {

// A running total, which may be 0.1 s old. Between two readings, the thread that waited most
// counts.
[[nodiscard]] std::chrono::milliseconds TimeStarved();

}  // namespace sluice::history
