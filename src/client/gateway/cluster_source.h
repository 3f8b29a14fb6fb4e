// Reads the cluster file for a loop that must not wait for its file system.
#pragma once

#include "client/gateway/gateway_link.h"

namespace sluice::client {

// Calls `source` on a thread of its own, one call at a time. If that takes long, the answer is
// kUnavailable, and a later call gets the result.
[[nodiscard]] ClusterSource InBackground(ClusterSource source);

}  // namespace sluice::client
