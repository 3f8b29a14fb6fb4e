#include "transfer/stripes/read_bundles.h"

#include <algorithm>
#include <optional>

#include "transfer/stripes/joint_read.h"

namespace sluice::transfer {
namespace {

// A reply of this size fills its packets alone.
constexpr std::uint64_t kLargeReadBytes = 128 * kKiB;
// Enough for a request of many thin reads to each of dozens of nodes.
constexpr std::size_t kLookahead = 2048;
// So that a large budget still draws on many nodes at once.
constexpr std::uint64_t kMostBundleBytes = kMiB;
// Bounds the number of requests in a bundle.
constexpr std::uint64_t kLeastCountedBytes = 16 * kKiB;

std::uint64_t CostOf(const FragmentRead& read) {
  if (Joinable(read)) return std::max(read.GatheringCost(), kBlockBytes);
  return std::max(read.Thin() ? read.GatheringCost() : read.fetched_bytes(), kLeastCountedBytes);
}

NodeId NodeOf(const FragmentRead& read) { return read.placement->nodes[read.fragment]; }

std::optional<std::uint32_t> CopyOn(NodeId node, const FragmentRead& read) {
  for (std::uint32_t copy = 0; copy < read.copies(); ++copy) {
    if (read.placement->nodes[read.fragment + copy] == node) return read.fragment + copy;
  }
  return std::nullopt;
}

}  // namespace

ReadBundles::ReadBundles(const GetJob& job, std::uint64_t random)
    : plan_(job, random), random_(random), keep_order_(job.on_flash) {}

ReadBundles::Bundle ReadBundles::Next(std::uint64_t most_bytes) {
  if (ahead_.empty()) ahead_.push_back(plan_.Next());
  Bundle bundle;
  bundle.splice(bundle.end(), ahead_, ahead_.begin());
  std::uint64_t bytes = CostOf(bundle.front());
  if (keep_order_ || bytes >= kLargeReadBytes) return bundle;

  while (ahead_.size() < kLookahead && !plan_.empty()) ahead_.push_back(plan_.Next());
  bundle.front().fragment += random_ % bundle.front().copies();
  const NodeId node = NodeOf(bundle.front());
  for (auto next = ahead_.begin(); next != ahead_.end();) {
    const auto read = next++;
    const std::optional<std::uint32_t> copy = CopyOn(node, *read);
    if (!copy) continue;
    const std::uint64_t cost = CostOf(*read);
    if (cost >= kLargeReadBytes) continue;
    bytes += cost;
    if (bytes > std::min(most_bytes, kMostBundleBytes)) break;
    read->fragment = *copy;
    bundle.splice(bundle.end(), ahead_, read);
  }
  return bundle;
}

}  // namespace sluice::transfer
