// How a node's `--memory` is shared out.
#pragma once

#include <algorithm>

#include "base/basics.h"

namespace sluice::node {

inline constexpr std::uint64_t kMinMemoryBytes = 64 * kMiB;
// A node sets this share of its memory aside for more history and more calls in progress.
inline constexpr std::uint64_t kArenaBytesPerCallByte = 512;

struct MemoryShares {
  std::uint64_t ledger_bytes = 0;
  std::uint64_t arena_bytes = 0;
};
// The ledger's share is enough for thousands of ranks, and grows with the cluster, as their number
// does. The arena keeps the size that earlier releases gave it.
[[nodiscard]] Result<MemoryShares> ShareMemory(std::uint64_t memory, std::size_t founders);
// For an arena that holds data. Releases before 0.6.0 could be told to give the ledger another
// share, which it then keeps for as long as that arena lasts.
[[nodiscard]] Result<MemoryShares> SharesAround(std::uint64_t arena_bytes, std::uint64_t memory,
                                                std::size_t founders);

// How many data threads may have a heap of their own, since each heap keeps some of what it freed.
[[nodiscard]] constexpr std::size_t DataHeapsFor(std::uint64_t memory) {
  return std::max<std::size_t>(memory / (128 * kMiB), 1);
}

// How many data threads the memory provides for. Each has scratch of its own, and a node runs no
// more unless it is told to.
[[nodiscard]] constexpr std::size_t DataThreadsFor(std::uint64_t memory) {
  constexpr std::size_t kEnoughForAnyLink = 8;
  return std::min(DataHeapsFor(memory), kEnoughForAnyLink);
}

// How much of a new arena is allocated before the node serves. That covers its marks and links.
[[nodiscard]] constexpr std::uint64_t FirstBytesOf(std::uint64_t arena_bytes) {
  return std::max(kGiB, arena_bytes / 56);
}

// How many threads rebuild fragments. As many others verify the arena, and allocate the rest of it.
[[nodiscard]] constexpr std::size_t UpkeepThreadsFor(std::uint64_t arena_bytes,
                                                     std::size_t data_threads) {
  constexpr std::size_t kMost = 8;
  return std::min({DivideUp(arena_bytes, kGiB), data_threads, kMost});
}

// Heap for the fragments that a node is rebuilding at once. Those that it rebuilds for other nodes
// may take as much again, out of the slack: see slack.h.
[[nodiscard]] constexpr std::uint64_t RebuildingBytesFor(std::uint64_t arena_bytes) {
  return std::clamp(arena_bytes / 32, 2 * kMiB, 4 * kMiB);
}

// Heap for the history of steps. The least is among what every node sets aside.
inline constexpr std::uint64_t kLeastHistoryBytes = 256 * kKiB;
[[nodiscard]] constexpr std::uint64_t HistoryBytesFor(std::uint64_t arena_bytes) {
  return kLeastHistoryBytes + std::min<std::uint64_t>(arena_bytes / kGiB, 16) * kMiB;
}

// Heap for calls in progress, beyond those that every node provides for.
[[nodiscard]] constexpr std::uint64_t MoreCallBytesFor(std::uint64_t arena_bytes) {
  return arena_bytes / kArenaBytesPerCallByte - (HistoryBytesFor(arena_bytes) - kLeastHistoryBytes);
}

// The index holds tiny puts in this until they are committed. From then on the ledger pays for
// them.
[[nodiscard]] constexpr std::uint64_t LeastIndexBytes(std::uint64_t ledger_bytes) {
  return ledger_bytes / 16;
}

}  // namespace sluice::node
