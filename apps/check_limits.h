// The settings of a host that can hold a large job back, and what to do about each.
#pragma once

#include <array>
#include <span>
#include <string>
#include <vector>

#include "sluice/cluster_status.h"

namespace sluice::cli {

// Hosts send this to each other as bytes.
struct HostLimits {
  std::array<char, 64> name{};
  std::uint64_t shm_bytes = 0;
  std::uint64_t shm_free = 0;  // 0 if it cannot be written.
  std::uint64_t soft_files = 0;
  std::uint64_t hard_files = 0;
  std::uint64_t neighbours = 0;  // 0 in a container, which cannot see it.
  std::uint64_t mtu = 0;         // On the way to a node. 0 if there is none.

  [[nodiscard]] static HostLimits Here(const ClusterStatus& cluster);
  [[nodiscard]] std::string host() const;
};

struct JobSize {
  std::uint64_t hosts = 0;
  std::uint64_t ranks_per_host = 0;
  std::uint64_t nodes = 0;
};

// One line, with the least of each limit.
[[nodiscard]] std::string DescribeLimits(std::span<const HostLimits> hosts);
// A line for each limit that is too low for such a job on any host.
[[nodiscard]] std::vector<std::string> TroublesWith(std::span<const HostLimits> hosts,
                                                    const JobSize& job);

}  // namespace sluice::cli
