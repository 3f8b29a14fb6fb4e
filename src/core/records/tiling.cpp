#include "core/records/tiling.h"

#include <algorithm>
#include <ranges>
#include <set>

#include <boost/container/static_vector.hpp>

#include "base/growth.h"
#include "core/records/metadata.h"
#include "protocol/listing.h"

namespace sluice::core {
namespace {

using Ranges = boost::container::static_vector<geometry::BoxIndex::Range, kMaxAxes + 1>;

Ranges RangesOf(std::uint32_t first, std::uint32_t end, const Box& box, std::size_t axes) {
  Ranges ranges(axes, {0, 1});
  ranges[0] = {first, end};
  for (std::size_t axis = 0; axis < box.start.size(); ++axis) {
    ranges[axis + 1] = {box.start[axis], box.start[axis] + box.count[axis]};
  }
  return ranges;
}

}  // namespace

std::uint32_t Tiling::AxesFor(const Declaration& declaration) {
  std::size_t axes = 0;
  for (const ArraySpec& array : declaration.arrays) axes = std::max(axes, array.shape.size());
  return axes + 1;
}

Tiling::Tiling(const Declaration& declaration)
    : saved_(std::make_shared<Saved>(Saved{AxesFor(declaration)})), index_(axes()) {}

Tiling::Tiling(std::shared_ptr<Saved> saved, const Boxes::FindList& find)
    : saved_(std::move(saved)), index_(axes()) {
  for (codec::Reader reader(saved_->outlines); !reader.Finished();) {
    const std::uint64_t start = saved_->outlines.size() - reader.rest().size();
    Index(Boxes::Open(reader.Next<Bytes>(), find).value(), start);
  }
}

std::optional<Tiling::Tile> Tiling::Find(const Digest& layout) const {
  const std::optional<Slot> slot =
      by_digest_.Find(layout.low, [&](Slot other) { return DigestAt(other) == layout; });
  if (!slot) return std::nullopt;
  const Entry& entry = layouts_[*slot];
  return Tile{*slot, entry.bytes, entry.metadata_bytes,
              entry.table_bytes < kLongTable ? entry.table_bytes : BoxesAt(*slot).table_bytes()};
}

ByteView Tiling::OutlineAt(Slot slot) const {
  return codec::Reader(ByteView(saved_->outlines).subspan(layouts_[slot].start)).View();
}

Boxes Tiling::BoxesAt(Slot slot) const {
  const ByteView outline = OutlineAt(slot);
  const auto find = [this](const Digest& list) { return lists_.at(list).list; };
  return Boxes::Open({outline.begin(), outline.end()}, find).value();
}

std::optional<Patch> Tiling::ListingAt(Slot slot) const {
  if (layouts_[slot].has_listing == 0) return std::nullopt;
  std::optional<Patch> listing;
  for (ByteView rest = OutlineAt(slot); !rest.empty();) listing = TakePart(rest).value().listing;
  return listing;
}

Cutting Tiling::CuttingAt(Slot slot, std::uint32_t at) const {
  ByteView rest = OutlineAt(slot).subspan(at);
  Cutting cutting{TakePart(rest).value()};
  if (cutting.part.list) cutting.list = lists_.at(*cutting.part.list).list;
  return cutting;
}

std::vector<Digest> Tiling::Lists() const {
  const auto digests = std::views::keys(lists_);
  return {digests.begin(), digests.end()};
}

Tiling::Addition Tiling::AdditionOf(const Boxes& boxes) const {
  Addition addition;
  std::set<Digest> indexed_again;
  for (const Cutting& cutting : boxes.cuttings) {
    bool indexes = true;
    if (const std::optional<Digest>& list = cutting.part.list) {
      ++addition.uses_of_lists;
      const auto known = lists_.find(*list);
      const bool first =
          known == lists_.end() && addition.new_lists.emplace(*list, cutting.list).second;
      const bool shared = known != lists_.end() && known->second.other_users;
      indexes = first || (!shared && indexed_again.insert(*list).second);
    }
    if (indexes) addition.indexed_boxes += cutting.boxes();
  }
  return addition;
}

Tiling::Slot Tiling::Add(const Boxes& boxes) {
  const std::uint64_t start = saved_->outlines.size();
  MakeRoomFor(boxes.outline.size() + codec::kMaxVarintBytes, saved_->outlines);
  codec::Writer(saved_->outlines).Write(boxes.outline);
  return Index(boxes, start);
}

Tiling::Slot Tiling::Index(const Boxes& boxes, std::uint64_t start) {
  const Addition addition = AdditionOf(boxes);
  std::uint64_t metadata_bytes = TiledMetadata(boxes, addition, axes());
  for (const BoxListPtr& list : std::views::values(addition.new_lists)) {
    metadata_bytes += MetadataOf(*list);
  }
  const auto slot = static_cast<Slot>(layouts_.size());
  const auto table_bytes =
      static_cast<std::uint32_t>(std::min<std::uint64_t>(boxes.table_bytes(), kLongTable));
  PushBack(layouts_,
           {DigestOf(boxes.outline), boxes.bytes, start, static_cast<std::uint32_t>(metadata_bytes),
            boxes.listing ? 1U : 0U, table_bytes});
  by_digest_.Add([this](Slot other) { return DigestAt(other).low; });
  for (const Cutting& cutting : boxes.cuttings) {
    if (cutting.list) {
      IndexUse(cutting, slot);
      continue;
    }
    const Ranges ranges =
        RangesOf(cutting.first_array(), cutting.end_array(), cutting.part.box, axes());
    index_.Add({ranges.data(), ranges.size()});
    PushBack(indexed_, {slot, cutting.at, 0});
  }
  return slot;
}

void Tiling::IndexUse(const Cutting& cutting, Slot slot) {
  const Use use{slot, cutting.at, cutting.first_array(), cutting.end_array()};
  const auto [entry, first] = lists_.try_emplace(cutting.part.list.value(), Known{cutting.list});
  std::optional<std::uint32_t>& others = entry->second.other_users;
  if (others) {
    users_[*others].push_back(use);
    return;
  }
  const auto owner = static_cast<std::uint32_t>(users_.size());
  users_.push_back({use});
  if (!first) others = owner;
  MakeRoomFor(cutting.boxes(), indexed_);
  for (std::uint32_t box = 0; box < cutting.boxes(); ++box) {
    const Ranges ranges = RangesOf(first ? use.first_array : 0, first ? use.end_array : kMaxArrays,
                                   cutting.BoxAt(box), axes());
    index_.Add({ranges.data(), ranges.size()});
    indexed_.push_back({owner, box, 1});
  }
}

void Tiling::VisitIndexed(Indexed found, std::uint32_t first, std::uint32_t end, Opened& opened,
                          const Visit& visit) const {
  const auto visit_box = [&](Slot slot, const Cutting& cutting, std::uint32_t index) {
    cutting.ForEachPatch(index, first, end, [&](const Patch& patch) { visit(slot, patch); });
  };
  if (found.of_list == 0) return visit_box(found.owner, CuttingAt(found.owner, found.at), 0);
  for (const Use& use : users_[found.owner]) {
    if (use.first_array >= end || first >= use.end_array) continue;
    const auto [cutting, added] = opened.try_emplace(&use);
    if (added) cutting->second = CuttingAt(use.slot, use.at);
    visit_box(use.slot, cutting->second, found.at);
  }
}

void Tiling::ForEachOverlap(std::uint32_t first, std::uint32_t end, const Box& box,
                            const Visit& visit) const {
  Opened opened;
  const Ranges ranges = RangesOf(first, end, box, axes());
  index_.ForEachMeeting({ranges.data(), ranges.size()}, [&](std::size_t number) {
    VisitIndexed(indexed_[number], first, end, opened, visit);
  });
}

std::optional<std::uint32_t> Tiling::FindOverlap(const Cutting& cutting) const {
  if (indexed_.empty()) return std::nullopt;
  const std::uint32_t first = cutting.first_array();
  const std::uint32_t end = cutting.end_array();
  std::vector<geometry::Range> boxes;
  boxes.reserve(cutting.boxes() * axes());
  for (std::uint32_t box = 0; box < cutting.boxes(); ++box) {
    const Ranges ranges = RangesOf(first, end, cutting.BoxAt(box), axes());
    boxes.insert(boxes.end(), ranges.begin(), ranges.end());
  }
  Opened opened;
  std::optional<std::uint32_t> found;
  index_.FindMeeting(boxes, [&](std::uint32_t box, std::uint32_t number) {
    // The index knows only the first and the last array of each.
    VisitIndexed(indexed_[number], first, end, opened, [&](Slot /*slot*/, const Patch& theirs) {
      cutting.ForEachPatch(box, theirs.first_array, theirs.first_array + theirs.arrays,
                           [&](const Patch& /*ours*/) { found = box; });
    });
    return found.has_value();
  });
  return found;
}

std::optional<std::uint32_t> Tiling::ForSomeOverlaps(const Patch& wanted, std::uint32_t from,
                                                     std::int64_t& effort,
                                                     const Visit& visit) const {
  const std::uint32_t end = wanted.first_array + wanted.arrays;
  // The lowest places, and one more than the effort can reach.
  std::vector<std::uint32_t> places;
  const auto most = static_cast<std::size_t>(effort) + 1;
  const auto keep_lowest = [&] {
    if (places.size() <= most) return;
    std::ranges::nth_element(places, places.begin() + static_cast<std::ptrdiff_t>(most));
    places.resize(most);
  };
  const Ranges ranges = RangesOf(wanted.first_array, end, wanted.box, axes());
  index_.ForEachMeeting({ranges.data(), ranges.size()}, [&](std::size_t place) {
    if (place >= from) places.push_back(place);
    if (places.size() == 2 * most) keep_lowest();
  });
  keep_lowest();
  std::ranges::sort(places);

  Opened opened;
  std::int64_t patches = 0;
  const auto count = [&](Slot slot, const Patch& patch) {
    ++patches;
    visit(slot, patch);
  };
  for (const std::uint32_t place : places) {
    if (effort <= 0) return place;
    VisitIndexed(indexed_[place], wanted.first_array, end, opened, std::ref(count));
    effort -= std::max<std::int64_t>(std::exchange(patches, 0), 1);
  }
  return std::nullopt;
}

}  // namespace sluice::core
