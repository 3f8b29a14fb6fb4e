#include "node/upkeep/stock.h"

#include <bit>

#include "core/catalogs/catalog_record.h"

namespace sluice::node {
namespace {

constexpr std::size_t kUnpackedPuts = 4096;

// One that cannot be read is left out, and so is rebuilt like a missing one.
bool CountIfReadable(const store::HeldFragment& fragment, bool flash_hung, Stock& held) {
  const bool hung = flash_hung && fragment.on_flash;
  if (fragment.unreadable || (hung && !fragment.in_memory)) return false;
  ++held.fragments;
  held.bytes += StoredBytes(fragment.length);
  if (!fragment.on_flash || hung) held.unspilled_bytes += StoredBytes(fragment.length);
  return true;
}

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
    std::optional<core::PlacementView>& put =
        unpacked[static_cast<std::uint64_t>(id.put) & (unpacked.size() - 1)];
    if (!put || put->put != id.put) put = buffer.placements.Find(id.put);
    if (!put && !buffer.complete() && !buffer.fenced.contains(id.put)) {
      ++held.uncommitted[id.put];
    } else if (put && id.index < put->nodes.size() && put->nodes[id.index] == self) {
      if (CountIfReadable(fragment, flash_hung, held) && list) held.placed_here.push_back(id);
    } else if (!put || id.index >= put->nodes.size()) {
      unwanted.push_back(id);
    } else {
      fragment.unreadable |= flash_hung && fragment.on_flash;
      held.foreign.push_back(fragment);
    }
  });
  for (const FragmentId& id : unwanted) store.Drop(id);
  return held;
}

BlindStock TakeBlindStock(const store::Store& store, Generation generation, bool flash_hung,
                          std::span<const FragmentId> foreign) {
  BlindStock held;
  store.Walk(generation, [&](const store::HeldFragment& fragment) {
    if (std::ranges::binary_search(foreign, fragment.id)) {
      held.foreign_bytes += StoredBytes(fragment.length);
    } else if (CountIfReadable(fragment, flash_hung, held)) {
      held.marks += core::FragmentMark(fragment.id.put, fragment.id.index);
    }
  });
  return held;
}

}  // namespace sluice::node
