// What tells a cluster from all others, even from one that was founded again with the same file.
#pragma once

#include <string>

#include "base/basics.h"
#include "base/era.h"
#include "sluice/client.h"

namespace sluice::dataset {

// As archives, exports and netCDF's notes have it. `status` must have a quorum.
[[nodiscard]] std::string ClusterName(const Client& client, const ClusterStatus& status);
// The same for any founding of it.
[[nodiscard]] std::string ClusterName(const Client& client, FoundingId founding);
// It waits for the quorum.
[[nodiscard]] Result<std::string> AskClusterName(const Client& client, Timeout patience);

}  // namespace sluice::dataset
