// A node's Prometheus endpoint. docs/cluster.md lists the metrics.
#pragma once

#include <memory>

#include "node/node.h"

namespace sluice::node {

// Serves /metrics, from a thread of its own, until the result is destroyed. `control` is the node's
// control loop. Port 0 serves nothing.
[[nodiscard]] Result<std::shared_ptr<void>> ServeMetrics(const Address& address, const Node& node,
                                                         io::Loop& control);

}  // namespace sluice::node
