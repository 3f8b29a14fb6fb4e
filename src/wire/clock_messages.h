// The leader's clocks, which it tells the other voters so that an election does not restart them.
#pragma once

#include <vector>

#include "protocol/terms.h"

namespace sluice::wire {

// Only those that have run for a while. Each message replaces the last.
struct Clocks {
  struct Fill {
    Generation generation{};
    std::uint64_t progress = 0;
    Duration quiet{};
    Duration age{};
    Duration awaited{};
    std::vector<std::pair<Rank, Duration>> quiet_ranks{};
  };
  struct Lease {
    SessionId session{};
    LogIndex newest_open = 0;
    Duration silence{};
    Duration audible{};  // The part of that in which a leader would have heard it.
  };
  std::vector<Fill> fills{};
  std::vector<Lease> leases{};
};

}  // namespace sluice::wire
