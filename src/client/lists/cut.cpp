#include "client/lists/cut.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "base/effort.h"
#include "directory/cell_index.h"
#include "geometry/box.h"

namespace sluice::client {

std::uint32_t Cut::AddList(List list) {
  const std::uint64_t bytes = sizeof list + list.packed.size() + list.places.size();
  const Digest name = DigestOf(Encode(std::pair(DigestOf(list.packed), DigestOf(list.places))));
  const auto [number, is_new] = lists_.Add(name, std::move(list));
  if (is_new) bytes_ += bytes;
  return number;
}

void Cut::AddHolding(const TableEntry& entry, std::uint32_t list, std::uint32_t put,
                     std::uint64_t offset) {
  const auto [set, set_is_new] =
      sets_.Add(DigestOf(std::as_bytes(entry.arrays.values())), entry.arrays);
  if (set_is_new) {
    by_set_.emplace_back();
    bytes_ += entry.arrays.values().size_bytes();
  }
  const ArraySpec& spec = array(entry.arrays[0]);
  const Portion portion{list, entry.axis, entry.axes, entry.box,
                        geometry::Elements(entry.box.count) * SizeOf(spec.dtype)};
  const auto [number, is_new] =
      portions_.Add(DigestOf(Encode(std::pair(portion, spec.shape))), portion);
  if (is_new) bytes_ += sizeof(Portion) + sizeof(Digest);
  by_set_[set].push_back({number, put, set, offset});
}

Box Cut::Portion::Bounds(std::span<const std::uint64_t> shape) const {
  Box bounds = geometry::Whole(shape);
  for (std::size_t own = 0; own < box.count.size(); ++own) {
    if (own == axis) continue;
    const std::size_t in_array = own < axis ? own : own + axes - 1;
    bounds.start[in_array] = box.start[own];
    bounds.count[in_array] = box.count[own];
  }
  return bounds;
}

Status Cut::Add(const Digest& layout, const core::Patch& listing, ByteView table) {
  const auto read = directory::ReadTable(schema_->declaration().arrays, listing, table);
  if (!read) return Fail(read.error());
  std::vector<std::uint32_t> lists;
  for (const ByteView packed : read->packed)
    lists.push_back(AddList({{packed.begin(), packed.end()}}));
  for (std::size_t at = 0; at < read->offsets.size(); ++at) {
    const TableEntry& entry = read->head.entries[at];
    AddHolding(entry, lists[entry.list], puts_.size(), read->offsets[at]);
  }
  puts_.push_back({layout, read->head.participant});
  return {};
}

// A list's pages become one holding, so that it takes one part of a get.
Status Cut::Join(const directory::Excerpts& excerpts) {
  std::map<directory::Numbering, directory::CellIndex> indexes;
  for (const auto& [numbering, excerpt] : excerpts) {
    if (Status added = indexes[numbering].Add(excerpt); !added) return added;
  }
  Pool<Put> puts;
  for (auto& [numbering, index] : indexes) {
    index.Sort();
    if (Status added = AddExcerpt(std::exchange(index, {}).ExtractAll(), puts); !added)
      return added;
  }
  puts_ = std::move(puts.values);
  FindFamilies();
  return {};
}

Status Cut::AddExcerpt(const directory::Excerpt& excerpt, Pool<Put>& puts) {
  for (const auto& [list, runs] : excerpt.lists) {
    std::vector<std::int64_t> all_cells;
    std::vector<std::int64_t> all_places;
    for (const auto& [first, count, place] : runs) {
      Exert(count);
      for (std::int64_t at = 0; at < count; ++at) {
        all_cells.push_back(static_cast<std::int64_t>(first) + at);
        all_places.push_back(place + at);
      }
    }
    const geometry::Picks cells(std::move(all_cells));
    const geometry::Picks places(std::move(all_places));
    if (!cells.ascends() || !places.ascends() || places.values().back() >= list.count) {
      return directory::SenselessLists();
    }
    const std::uint32_t number = AddList({cells.Packed(), places.Packed()});
    const std::uint32_t put = puts.Add(list.layout, {list.layout, list.participant}).first;
    for (const directory::Excerpt::Use& use : list.uses) {
      Exert(64);
      TableEntry entry = excerpt.entries[use.entry];
      entry.box.count[entry.axis] = list.count;
      if (!Fits(entry, cells.values().back(), schema_->declaration().arrays)) {
        return directory::SenselessLists();
      }
      AddHolding(entry, number, put, use.offset);
    }
  }
  return {};
}

void Cut::FindFamilies() {
  if (puts_.empty()) return;
  family_of_.resize(schema_->declaration().arrays.size());
  bytes_ += family_of_.size() * sizeof(family_of_.front());
  std::vector<std::vector<std::uint32_t>> sets_of(family_of_.size());
  for (std::uint32_t set = 0; set < sets_.values.size(); ++set) {
    for (const std::int64_t array : sets_.values[set].values()) sets_of[array].push_back(set);
  }
  std::map<std::vector<std::uint32_t>, std::uint32_t> numbers;
  for (std::uint32_t array = 0; array < sets_of.size(); ++array) {
    if (sets_of[array].empty()) continue;
    const auto [number, is_new] = numbers.try_emplace(sets_of[array], families_.size());
    family_of_[array] = number->second;
    if (!is_new) continue;
    Family& family = families_.emplace_back(Family{.first_array = array});
    for (const std::uint32_t set : sets_of[array]) {
      family.holdings.insert(family.holdings.end(), by_set_[set].begin(), by_set_[set].end());
    }
    std::ranges::stable_sort(family.holdings, {}, &Holding::portion);
    std::vector<std::uint32_t> portions(family.holdings.size());
    std::ranges::transform(family.holdings, portions.begin(), &Holding::portion);
    family.decomposition = DigestOf(std::as_bytes(std::span(portions)));
    bytes_ += family.holdings.size() * sizeof(Holding);
  }
  by_set_ = {};
}

const Cut::Family* Cut::FamilyOf(std::uint32_t array) const {
  const auto family = array < family_of_.size() ? family_of_[array] : std::nullopt;
  return family ? &families_[*family] : nullptr;
}

geometry::Selection Cut::SelectionOf(const Holding& holding) const {
  const Portion& portion = PortionOf(holding);
  const List& list = lists_.values[portion.list];
  const ArraySpec& spec = array(ArraysOf(holding)[0]);
  const auto unpack = [](ByteView packed) {
    return geometry::Choice::Of(geometry::Picks::Unpack(packed).value_or(geometry::Picks()));
  };
  const geometry::Choice all{0, portion.box.count[portion.axis]};
  return geometry::Selection::Of(spec.shape, portion.box, {}, SizeOf(spec.dtype),
                                 {{portion.axis, portion.axes, unpack(list.packed),
                                   list.places.empty() ? all : unpack(list.places)}});
}

std::vector<std::uint32_t> Cut::ListedArrays() const {
  std::vector<std::uint32_t> arrays;
  for (std::uint32_t number = 0; number < family_of_.size(); ++number) {
    if (family_of_[number]) arrays.push_back(number);
  }
  return arrays;
}

}  // namespace sluice::client
