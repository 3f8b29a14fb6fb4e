// What every part of a node knows about the node.
#pragma once

#include "core/commands.h"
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
