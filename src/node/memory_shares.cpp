#include "node/memory_shares.h"

#include <algorithm>

#include "base/text.h"
#include "store/store.h"

namespace sluice::node {

Result<MemoryShares> ShareMemory(std::uint64_t memory, std::size_t founders,
                                 std::optional<std::uint64_t> ledger_bytes) {
  // Code, connections and queued reads.
  constexpr std::uint64_t kFixedBytes = 14 * kMiB + store::kScratchBytes;
  constexpr std::uint64_t kLeastLedgerBytes = 6 * kMiB;
  constexpr std::size_t kFewNodes = 16;
  constexpr std::uint64_t kLedgerBytesPerNode = 384 * kKiB;
  const std::uint64_t for_nodes =
      std::min((std::max(founders, kFewNodes) - kFewNodes) * kLedgerBytesPerNode, memory / 8);
  const std::uint64_t ledger = ledger_bytes.value_or(8 * kMiB + memory / 40 + for_nodes);
  const std::uint64_t rest = memory - std::min(memory, kFixedBytes + ledger);
  const std::uint64_t least_rest = std::max(kMinMemoryBytes / 4, 2 * LeastIndexBytes(ledger));
  if (ledger < kLeastLedgerBytes || rest < least_rest) {
    return Fail(
        Code::kInvalidArgument,
        "a ledger of {} does not suit a node of {}: it needs at least {}, and must leave {}",
        FormatSize(ledger), FormatSize(memory), FormatSize(kLeastLedgerBytes),
        FormatSize(kFixedBytes + least_rest));
  }
  const std::uint64_t index = std::max(store::IndexBytesFor(rest), LeastIndexBytes(ledger));
  const std::uint64_t heap = index + RebuildingBytesFor(rest) + rest / kArenaBytesPerCallByte +
                             DataThreadsFor(memory) * store::kLocalScratchBytes;
  return MemoryShares{ledger, (rest - heap) / kMiB * kMiB};
}

}  // namespace sluice::node
