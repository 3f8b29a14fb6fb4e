// What tells a cluster from all others, even from one that was founded again with the same file.
#pragma once

#include <string>

#include "base/basics.h"
#include "sluice/client.h"

namespace sluice::dataset {

// As archives, exports and netCDF's notes have it. `status` must have a quorum.
[[nodiscard]] std::string ClusterName(const Client& client, const ClusterStatus& status);
// It waits for the quorum.
[[nodiscard]] Result<std::string> AskClusterName(const Client& client, Timeout patience);

}  // namespace sluice::dataset
