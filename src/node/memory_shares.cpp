#include "node/memory_shares.h"

#include <algorithm>
#include <bit>

#include "base/text.h"
#include "store/store.h"

namespace sluice::node {
namespace {

// 0 if too little is left for one.
std::uint64_t ArenaBeside(std::uint64_t ledger, std::uint64_t memory) {
  // Code, connections and queued reads.
  constexpr std::uint64_t kFixedBytes = 14 * kMiB + store::kScratchBytes;
  const std::uint64_t rest = memory - std::min(memory, kFixedBytes + ledger);
  if (rest < std::max(kMinMemoryBytes / 4, 2 * LeastIndexBytes(ledger))) return 0;
  const std::uint64_t index = std::max(store::IndexBytesFor(rest), LeastIndexBytes(ledger));
  const std::uint64_t heap = index + RebuildingBytesFor(rest) + rest / kArenaBytesPerCallByte +
                             DataThreadsFor(memory) * store::kLocalScratchBytes;
  return (rest - heap) / kMiB * kMiB;
}

}  // namespace

Result<MemoryShares> ShareMemory(std::uint64_t memory, std::size_t founders) {
  constexpr std::size_t kFewNodes = 16;
  constexpr std::uint64_t kLedgerBytesPerNode = 384 * kKiB;
  const std::uint64_t for_nodes =
      std::min((std::max(founders, kFewNodes) - kFewNodes) * kLedgerBytesPerNode, memory / 8);
  const std::uint64_t ledger = 8 * kMiB + memory / 40 + for_nodes;
  const std::uint64_t arena = ArenaBeside(ledger, memory);
  if (arena > 0) return MemoryShares{ledger, arena};
  return Fail(Code::kInvalidArgument, "a node needs a --memory of at least {}",
              FormatSize(kMinMemoryBytes));
}

Result<MemoryShares> SharesAround(std::uint64_t arena_bytes, std::uint64_t memory,
                                  std::size_t founders) {
  Result<MemoryShares> usual = ShareMemory(memory, founders);
  if (!usual || usual->arena_bytes == arena_bytes) return usual;
  // The largest that leaves room for it.
  constexpr std::uint64_t kLeastLedgerBytes = 6 * kMiB;
  std::uint64_t ledger = kLeastLedgerBytes;
  for (std::uint64_t more = std::bit_floor(memory); more > 0; more /= 2) {
    if (ArenaBeside(ledger + more, memory) >= arena_bytes) ledger += more;
  }
  if (ArenaBeside(ledger, memory) == arena_bytes) return MemoryShares{ledger, arena_bytes};
  return Fail(Code::kConflict,
              "this node holds data under another --memory, or from another release: start it as "
              "before, and drain it first");
}

}  // namespace sluice::node
