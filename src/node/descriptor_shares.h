// How the files that a node may have open are shared out, so that no number of callers leaves it
// without any for its log, its flash or its peers. See journal/descriptors.md.
#pragma once

#include <algorithm>
#include <cstddef>
#include <limits>

namespace sluice::node {

struct DescriptorShares {
  static constexpr std::size_t kNoLimit = std::numeric_limits<int>::max();

  std::size_t limit = kNoLimit;  // Of the process.
  std::size_t port = kNoLimit;   // Connections on the control port, and as many on the data port.
  // Of those on the control port. The rest are for peers, and for callers not yet told apart.
  std::size_t clients = kNoLimit;
  // A node takes new clients only up to this many, to leave room for those of a node that fails.
  std::size_t new_clients = kNoLimit;
};

[[nodiscard]] constexpr DescriptorShares ShareDescriptors(std::size_t limit, std::size_t nodes,
                                                          std::size_t threads) {
  constexpr std::size_t kFilesAndSpare = 128;
  constexpr std::size_t kPerThread = 5;  // Its loop's two, a pipe, and one for its statistics.
  constexpr std::size_t kPerNode = 3;    // Dialled for control, for repair and for tiny puts.
  const std::size_t own =
      std::clamp(kFilesAndSpare + kPerThread * threads + kPerNode * nodes, limit / 8, limit / 2);
  const std::size_t port = (limit - own) / 2;
  const std::size_t clients = port - port / 8 - std::min(nodes, port / 2);
  return {limit, port, clients, clients * 2 / 3};
}

}  // namespace sluice::node
