// A cluster's status in words and tables.
#pragma once

#include <string>

#include "base/basics.h"
#include "sluice/cluster_status.h"

namespace sluice::cli {

// An earlier look at the same cluster, against which traffic is measured.
struct EarlierStatus {
  ClusterStatus status;
  Duration age{};
};

// The cluster's health and who is holding the workflow up, then its buffers, then its nodes. With
// `earlier`, nodes show their rates of traffic instead of their addresses.
[[nodiscard]] std::string StatusText(const ClusterStatus& status,
                                     const EarlierStatus* earlier = nullptr);

}  // namespace sluice::cli
