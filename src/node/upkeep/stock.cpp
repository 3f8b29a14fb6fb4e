#include "node/upkeep/stock.h"

#include <bit>

namespace sluice::node {
namespace {

constexpr std::size_t kUnpackedPuts = 4096;

}  // namespace

Stock TakeStock(store::Store& store, NodeId self, const core::Buffer& buffer, bool flash_hung,
                bool list) {
  Stock held;
  std::vector<FragmentId> unwanted;
  // A put has many fragments here, in no order, and its placement is slow to unpack.
  std::vector<std::optional<core::PlacementView>> unpacked(
      std::bit_ceil(std::min(store.Count(buffer.generation), kUnpackedPuts)));
  store.Walk(buffer.generation, [&](store::HeldFragment fragment) {
    const FragmentId& id = fragment.id;
    const bool hung = flash_hung && fragment.on_flash;
    std::optional<core::PlacementView>& put =
        unpacked[static_cast<std::uint64_t>(id.put) & (unpacked.size() - 1)];
    if (!put || put->put != id.put) put = buffer.placements.Find(id.put);
    if (!put && !buffer.complete() && !buffer.fenced.contains(id.put)) {
      ++held.uncommitted[id.put];
    } else if (put && id.index < put->nodes.size() && put->nodes[id.index] == self) {
      if (fragment.unreadable || (hung && !fragment.in_memory))
        return;  // Rebuilt like a missing one.
      if (list) held.placed_here.push_back(id);
      ++held.fragments;
      held.bytes += StoredBytes(fragment.length);
      if (!fragment.on_flash || hung) held.unspilled_bytes += StoredBytes(fragment.length);
    } else if (!put || id.index >= put->nodes.size()) {
      unwanted.push_back(id);
    } else {
      fragment.unreadable |= hung;
      held.foreign.push_back(fragment);
    }
  });
  for (const FragmentId& id : unwanted) store.Drop(id);
  return held;
}

}  // namespace sluice::node
