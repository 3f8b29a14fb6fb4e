// What every part of a node knows about the node.
#pragma once

#include "core/state.h"
#include "io/loop.h"
#include "wire/cluster_file.h"

namespace sluice::node {

struct Self {
  core::NodeInfo info;
  wire::ClusterFile cluster;
  io::Loop& loop;  // The control loop, on which all parts but the repairer run.

  [[nodiscard]] NodeId id() const { return info.id; }
  [[nodiscard]] Receipt receipt() const { return {info.id, info.incarnation}; }
};

// What every timeout on the control path allows for, beyond its own length. A large ledger holds a
// node's control thread up, and a large cluster's bursts queue on the links.
[[nodiscard]] inline Duration SlackFor(const core::State& state) {
  return 1ms * state.nodes.size() + 10ms * (state.metadata_bytes / kMiB);
}

// Says yes at most once a period.
class Pace {
 public:
  bool Due(Instant now, Duration period) {
    if (last_ && now - *last_ < period) return false;
    last_ = now;
    return true;
  }
  void Reset() { last_.reset(); }

 private:
  std::optional<Instant> last_;
};

}  // namespace sluice::node
