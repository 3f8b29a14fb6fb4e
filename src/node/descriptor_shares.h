// How the files that a node may have open are shared out, so that no number of callers leaves it
// without any for its log, its flash or its peers. See journal/descriptors.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

#include "base/basics.h"

namespace sluice::node {

struct DescriptorShares {
  static constexpr std::size_t kNoLimit = std::numeric_limits<int>::max();

  std::size_t limit = kNoLimit;  // Of the process.
  std::size_t port = kNoLimit;   // Connections on the control port, and as many on the data port.
  // Of those on the control port. The rest are for peers, and for callers not yet told apart.
  std::size_t clients = kNoLimit;
  // A node takes new clients only up to this many, to leave room for those of a node that fails.
  std::size_t new_clients = kNoLimit;
  bool by_memory = false;  // It is what limits the ports, and not `limit`.
};

[[nodiscard]] constexpr DescriptorShares ShareDescriptors(std::size_t limit, std::size_t nodes,
                                                          std::size_t threads,
                                                          std::uint64_t arena_bytes,
                                                          std::size_t repair_threads = 1) {
  constexpr std::size_t kFilesAndSpare = 128;
  constexpr std::size_t kPerThread = 5;  // Its loop's two, a pipe, and one for its statistics.
  const std::size_t per_node = 2 + repair_threads;  // Dialled for control, tiny puts and repair.
  const std::size_t own =
      std::clamp(kFilesAndSpare + kPerThread * threads + per_node * nodes, limit / 8, limit / 2);
  // A connection takes about 1.5 KiB. The first ones are part of a node's fixed share of memory.
  const std::size_t affordable = 3584 + nodes + arena_bytes / kMiB;
  const std::size_t port = std::min((limit - own) / 2, affordable);
  const std::size_t clients = port - port / 8 - std::min(nodes, port / 2);
  return {limit, port, clients, clients * 2 / 3, port == affordable};
}

}  // namespace sluice::node
