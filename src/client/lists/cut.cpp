#include "client/lists/cut.h"

#include <algorithm>
#include <map>

#include "base/codec.h"
#include "client/lists/sorted_list.h"
#include "geometry/box.h"

namespace sluice::client {

std::optional<std::uint32_t> Cut::AddList(ByteView packed) {
  const std::optional<geometry::Picks> indices = geometry::Picks::Unpack(packed);
  if (!indices || indices->empty()) return std::nullopt;
  const auto [number, is_new] =
      lists_.Add(DigestOf(packed),
                 {{packed.begin(), packed.end()}, indices->size(), indices->values().back()});
  if (is_new) bytes_ += sizeof(List) + packed.size();
  return number;
}

std::optional<std::uint32_t> Cut::AddSet(const geometry::Picks& arrays) {
  const std::size_t declared = schema_->declaration().arrays.size();
  if (arrays.empty() || std::cmp_greater_equal(arrays.values().back(), declared)) {
    return std::nullopt;
  }
  const auto [number, is_new] = sets_.Add(DigestOf(std::as_bytes(arrays.values())), arrays);
  if (!is_new) return number;
  by_set_.emplace_back();
  bytes_ += arrays.values().size_bytes();
  const auto like_first = [&, &first = array(arrays[0])](std::int64_t other) {
    return array(other).shape == first.shape && SizeOf(array(other).dtype) == SizeOf(first.dtype);
  };
  return std::ranges::all_of(arrays.values(), like_first) ? std::optional(number) : std::nullopt;
}

std::optional<std::uint32_t> Cut::AddPortion(const TableEntry& entry, std::uint32_t list) {
  const ArraySpec& spec = array(entry.arrays[0]);
  const List& indices = lists_.values[list];
  if (!FitsList(entry.box, entry.axis, entry.axes, indices.last, spec.shape) ||
      entry.box.count[entry.axis] != indices.count || geometry::Elements(entry.box.count) == 0) {
    return std::nullopt;
  }
  const Portion portion{list, entry.axis, entry.axes, entry.box,
                        geometry::Elements(entry.box.count) * SizeOf(spec.dtype)};
  const auto [number, is_new] =
      portions_.Add(DigestOf(Encode(std::pair(portion, spec.shape))), portion);
  if (is_new) bytes_ += sizeof(Portion) + sizeof(Digest);
  return number;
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
  const auto nonsense = [] { return Fail(Code::kSystem, "a put's index lists make no sense"); };
  codec::Reader reader(table);
  const auto head = reader.Next<TableHead>();
  if (head.format != kTableFormat) {
    return Fail(Code::kSystem, "a put's index lists have format {}, and this library reads {}",
                head.format, kTableFormat);
  }
  const std::optional<core::Listing> sizes = core::ListingOf(listing);
  if (!reader.ok() || !sizes || sizes->table_bytes != table.size()) return nonsense();
  std::vector<std::uint32_t> lists;
  while (lists.size() < head.lists) {
    const std::optional<std::uint32_t> list = AddList(reader.View());
    if (!list) return nonsense();
    lists.push_back(*list);
  }
  const std::uint64_t array_bytes = sizes->bytes - sizes->table_bytes;
  std::uint64_t used = 0;
  for (const TableEntry& entry : head.entries) {
    const std::optional<std::uint32_t> set = AddSet(entry.arrays);
    const std::optional<std::uint32_t> portion =
        set && entry.list < lists.size() ? AddPortion(entry, lists[entry.list]) : std::nullopt;
    if (!set || !portion) return nonsense();
    const std::uint64_t each = portions_.values[*portion].array_bytes;
    if (each > (array_bytes - used) / entry.arrays.size()) return nonsense();
    by_set_[*set].push_back(
        {*portion, static_cast<std::uint32_t>(puts_.size()), *set, listing.offset + used});
    used += each * entry.arrays.size();
  }
  if (!reader.Finished() || used != array_bytes) return nonsense();
  puts_.push_back({layout, head.participant});
  return {};
}

void Cut::FindFamilies() {
  if (puts_.empty()) return;
  family_of_.resize(schema_->declaration().arrays.size());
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
  const geometry::Picks indices = geometry::Picks::Unpack(list.packed).value_or(geometry::Picks());
  return geometry::Selection::Of(
      spec.shape, portion.box, {}, SizeOf(spec.dtype),
      {{portion.axis, portion.axes, geometry::Choice::Of(indices), {0, list.count}}});
}

core::Layout Cut::ListedArrays() const {
  core::Layout whole;
  for (std::uint32_t number = 0; number < family_of_.size(); ++number) {
    if (!family_of_[number]) continue;
    core::Append(whole, number, SizeOf(array(number).dtype), geometry::Whole(array(number).shape));
  }
  return whole;
}

}  // namespace sluice::client
