// What the store holds of one step, set against the step's placements.
#pragma once

#include <map>
#include <vector>

#include "node/steps.h"
#include "store/store.h"

namespace sluice::node {

struct Stock {
  // These are of the fragments that are placed here, and can be read.
  std::size_t fragments = 0;
  std::vector<FragmentId> placed_here;  // Only if they were asked for.
  std::uint64_t bytes = 0;
  std::uint64_t unspilled_bytes = 0;

  std::map<PutId, std::size_t> uncommitted;
  std::vector<store::HeldFragment> foreign;  // Placed on other nodes.

  [[nodiscard]] std::uint64_t on_flash_bytes() const { return bytes - unspilled_bytes; }
};

// Drops the fragments that no put can claim any more. While flash hangs, no copy there counts.
[[nodiscard]] Stock TakeStock(store::Store& store, NodeId self, const core::Buffer& buffer,
                              bool flash_hung, bool list);

// For a step whose catalog is away. All but the sorted `foreign` count as placed here.
struct BlindStock : Stock {
  std::uint64_t marks = 0;  // The sum of their FragmentMarks, which shows whether they are.
  std::uint64_t foreign_bytes = 0;
};
[[nodiscard]] BlindStock TakeBlindStock(const store::Store& store, Generation generation,
                                        bool flash_hung, std::span<const FragmentId> foreign);

}  // namespace sluice::node
