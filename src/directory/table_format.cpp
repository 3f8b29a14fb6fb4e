#include "directory/table_format.h"

#include <algorithm>

#include "base/codec.h"
#include "geometry/box.h"

namespace sluice::directory {

bool FitsList(const Box& box, std::uint64_t axis, std::uint64_t axes, std::int64_t last_index,
              std::span<const std::uint64_t> shape) {
  if (axes == 0 || axes > shape.size() || axis > shape.size() - axes ||
      box.count.size() != shape.size() + 1 - axes ||
      std::cmp_greater_equal(last_index, geometry::Elements(shape.subspan(axis, axes)))) {
    return false;
  }
  Dims seen(shape.begin(), shape.begin() + static_cast<std::ptrdiff_t>(axis));
  seen.push_back(box.count[axis]);
  for (const std::uint64_t extent : shape.subspan(axis + axes)) seen.push_back(extent);
  return geometry::Inside(box, seen);
}

bool Fits(const TableEntry& entry, std::int64_t last_index, std::span<const ArraySpec> arrays) {
  const std::span<const std::int64_t> numbers = entry.arrays.values();
  if (numbers.empty() || std::cmp_greater_equal(numbers.back(), arrays.size())) return false;
  const ArraySpec& first = arrays[numbers.front()];
  const auto like_first = [&](std::int64_t other) {
    return arrays[other].shape == first.shape && SizeOf(arrays[other].dtype) == SizeOf(first.dtype);
  };
  return std::ranges::all_of(numbers, like_first) &&
         FitsList(entry.box, entry.axis, entry.axes, last_index, first.shape) &&
         geometry::Elements(entry.box.count) > 0;
}

Result<Table> ReadTable(std::span<const ArraySpec> arrays, const core::Patch& listing,
                        ByteView bytes) {
  codec::Reader reader(bytes);
  Table table{reader.Next<TableHead>()};
  if (table.head.format != kTableFormat) {
    return Fail(Code::kSystem, "a put's index lists have format {}, and this library reads {}",
                table.head.format, kTableFormat);
  }
  const std::optional<core::Listing> sizes = core::ListingOf(listing);
  if (!reader.ok() || !sizes || sizes->table_bytes != bytes.size()) return SenselessLists();
  while (table.lists.size() < table.head.lists) {
    std::optional<geometry::Picks> list =
        geometry::Picks::Unpack(table.packed.emplace_back(reader.View()));
    if (!list || list->empty() || list->size() > kMaxListEntries) return SenselessLists();
    table.lists.push_back(*std::move(list));
  }
  const std::uint64_t array_bytes = sizes->bytes - sizes->table_bytes;
  std::uint64_t used = 0;
  for (const TableEntry& entry : table.head.entries) {
    if (entry.list >= table.lists.size()) return SenselessLists();
    const geometry::Picks& list = table.lists[entry.list];
    if (!Fits(entry, list.values().back(), arrays) || entry.box.count[entry.axis] != list.size()) {
      return SenselessLists();
    }
    const std::uint64_t each =
        geometry::Elements(entry.box.count) * SizeOf(arrays[entry.arrays[0]].dtype);
    if (each > (array_bytes - used) / entry.arrays.size()) return SenselessLists();
    table.offsets.push_back(listing.offset + used);
    used += each * entry.arrays.size();
  }
  if (!reader.Finished() || used != array_bytes) return SenselessLists();
  return table;
}

void WantTable(transfer::GetJob& job, Placement put, std::uint64_t start,
               const core::Patch& listing, ByteSpan table) {
  const auto offset = static_cast<std::int64_t>(start + listing.end() - table.size());
  job.parts.push_back({static_cast<std::uint32_t>(job.puts.size()),
                       {offset, table.size()},
                       table.data(),
                       {0, table.size()}});
  job.puts.push_back(std::move(put));
}

}  // namespace sluice::directory
