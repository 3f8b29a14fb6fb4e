// Times real steps of noise between the checking hosts and the cluster.
#pragma once

#include <vector>

#include "check_company.h"

namespace sluice::cli {

// The median of a few like steps. A step takes as long as its slowest host.
struct Timing {
  std::uint64_t bytes = 0;  // Of one step, before parity.
  double put_seconds = 0;
  double get_seconds = 0;
  std::vector<double> hosts_put_seconds;
};

struct Traffic {
  Timing tiny;
  Timing together;
  Timing alone;  // Of one host that is neither fast nor slow.
};

// All hosts call it alike, and get the same figures. No step passes `most_bytes`.
[[nodiscard]] Result<Traffic> MeasureTraffic(Company& company, const ClientOptions& options,
                                             std::uint32_t clients_per_host,
                                             std::uint64_t most_bytes);

}  // namespace sluice::cli
