// A cluster's status as `sluice status --json` prints it. See docs/command-line.md.
#pragma once

#include <string>

#include "sluice/cluster_status.h"

namespace sluice::wire {

// One line. Bytes of a name that are not UTF-8 become U+FFFD.
[[nodiscard]] std::string StatusJson(const ClusterStatus& status);

}  // namespace sluice::wire
