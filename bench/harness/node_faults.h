// Carries out a workload's node events.
#pragma once

#include <vector>

#include "harness/testbed.h"
#include "harness/watcher.h"
#include "harness/workload.h"

namespace sluice::bench {

struct FaultRecord {
  NodeId node = 0;
  bool led = false;  // At the last look, which is at most two steps before the strike.
  Nanos struck = 0;
  Nanos revived = 0;  // 0: it was for good.
  Nanos shunned = 0;  // These two are looked for only if it was slowed.
  Nanos taken_back = 0;
  Nanos declared_dead = 0;    // Looked for only if it was for good.
  Nanos protected_again = 0;  // 0: not while the run lasted.
};

// Strikes in order, each time once the cluster is protected again, and gives a record of each.
// Blocks until the last is over, or the run is stopped.
[[nodiscard]] Result<std::vector<FaultRecord>> InjectNodeFaults(const Workload& workload,
                                                                const Board& board,
                                                                Testbed& testbed, Watcher& watcher);

}  // namespace sluice::bench
