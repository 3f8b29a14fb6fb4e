#include "node/upkeep/stock.h"

#include <bit>

#include "core/records/catalog_record.h"

namespace sluice::node {
namespace {

constexpr std::size_t kUnpackedPuts = 1024;

}  // namespace

bool IsReadable(const store::HeldFragment& fragment, bool flash_hung) {
  return !fragment.unreadable && (fragment.in_memory || !flash_hung);
}

Stocktaking::Stocktaking(store::Store& store, NodeId self, const core::StagedStep& staged,
                         Flash flash)
    : store_(store),
      self_(self),
      flash_(flash),
      share_bytes_(staged.ShareOf(self).bytes),
      moved_at_(staged.storage.moved_at),
      catalog_(staged.catalog) {}

store::Walked Stocktaking::Advance(const core::StagedStep& staged, std::size_t most,
                                   std::vector<store::HeldFragment>& foreign) {
  std::vector<FragmentId> unwanted;
  // A put has many fragments here, in no order, and its placement is slow to unpack.
  std::vector<std::optional<core::PlacementView>> unpacked(
      std::bit_ceil(std::min(store_.Count(staged.generation), kUnpackedPuts)));
  const auto visit = [&](store::HeldFragment fragment) {
    const FragmentId& id = fragment.id;
    std::optional<core::PlacementView>& put =
        unpacked[static_cast<std::uint64_t>(id.put) & (unpacked.size() - 1)];
    if (!put || put->put != id.put) put = staged.contents.placements.Find(id.put);
    ++stock_.fragments_seen;
    if (!put && !staged.complete() && !staged.fences.puts.contains(id.put)) {
      ++stock_.uncommitted[id.put];
    } else if (!put || id.index >= put->nodes.size()) {
      unwanted.push_back(id);
    } else if (put->nodes[id.index] == self_) {
      Count(fragment);
    } else {
      fragment.unreadable |= flash_.hung && fragment.on_flash;
      foreign.push_back(fragment);
    }
  };
  const store::Walked walked = store_.Walk(staged.generation, cursor_, most, visit);
  for (const FragmentId& id : unwanted) store_.Drop(id);
  return walked;
}

store::Walked Stocktaking::AdvanceBlind(const core::StagedStep& staged, std::size_t most,
                                        const ForeignCopies& foreign) {
  return store_.Walk(staged.generation, cursor_, most, [&](const store::HeldFragment& fragment) {
    ++stock_.fragments_seen;
    if (foreign.marks.contains(core::FragmentMark(fragment.id.put, fragment.id.index))) {
      stock_.foreign_bytes += StoredBytes(fragment.length);
    } else {
      Count(fragment);
    }
  });
}

void Stocktaking::Count(const store::HeldFragment& fragment) {
  if (!IsReadable(fragment, flash_.hung)) return;
  ++stock_.fragments;
  stock_.bytes += StoredBytes(fragment.length);
  if (!fragment.on_flash || flash_.hung) stock_.unspilled_bytes += StoredBytes(fragment.length);
  stock_.marks += core::FragmentMark(fragment.id.put, fragment.id.index);
}

bool Stocktaking::CanGoOn(const core::StagedStep& staged) const {
  return staged.catalog.present() == catalog_.present() &&
         staged.catalog.returned_at == catalog_.returned_at;
}

bool Stocktaking::IsExact(const core::StagedStep& staged) const {
  return !store_changed_ && staged.ShareOf(self_).bytes == share_bytes_ &&
         staged.storage.moved_at == moved_at_;
}

std::uint64_t Stocktaking::MissingBytes(const core::StagedStep& staged) const {
  const std::uint64_t placed = std::min(share_bytes_, staged.ShareOf(self_).bytes);
  return placed - std::min(placed, stock_.bytes);
}

}  // namespace sluice::node
