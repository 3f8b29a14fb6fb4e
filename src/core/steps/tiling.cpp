#include "core/steps/tiling.h"

#include <algorithm>

#include <boost/container/static_vector.hpp>

#include "protocol/listing.h"

namespace sluice::core {
namespace {

using Ranges = boost::container::static_vector<geometry::BoxIndex::Range, kMaxAxes + 1>;

Ranges RangesOf(const Patch& patch, std::size_t axes) {
  Ranges ranges(axes, {0, 1});
  ranges[0] = {patch.first_array, patch.first_array + patch.arrays};
  for (std::size_t axis = 0; axis < patch.box.start.size(); ++axis) {
    ranges[axis + 1] = {patch.box.start[axis], patch.box.start[axis] + patch.box.count[axis]};
  }
  return ranges;
}

std::size_t MostAxes(const Declaration& declaration) {
  std::size_t axes = 0;
  for (const ArraySpec& array : declaration.arrays) axes = std::max(axes, array.shape.size());
  return axes;
}

}  // namespace

Tiling::Tiling(const Declaration& declaration) : axes_(MostAxes(declaration) + 1), index_(axes_) {}

Tiling::Slot Tiling::Add(const Digest& digest, std::shared_ptr<const Layout> layout,
                         std::uint64_t metadata_bytes) {
  const auto slot = static_cast<Slot>(layouts_.size());
  for (std::uint32_t patch = 0; patch < layout->size(); ++patch) {
    if (IsListing((*layout)[patch])) continue;
    const Ranges ranges = RangesOf((*layout)[patch], axes_);
    index_.Add({ranges.data(), ranges.size()});
    entries_.push_back({slot, patch});
  }
  tiles_.emplace(digest, Tile{slot, BytesOf(*layout), metadata_bytes, TableBytesOf(*layout)});
  layouts_.emplace_back(digest, std::move(layout));
  return slot;
}

void Tiling::ForEachOverlap(const Patch& patch, const Visit& visit) const {
  if (IsListing(patch)) return;
  const Ranges ranges = RangesOf(patch, axes_);
  index_.ForEachMeeting({ranges.data(), ranges.size()}, [&](std::size_t found) {
    const Entry& entry = entries_[found];
    visit(entry.slot, (*LayoutAt(entry.slot))[entry.patch]);
  });
}

}  // namespace sluice::core
