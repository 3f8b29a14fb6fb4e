// The table that ends a put with index lists, and says which elements it holds. See
// docs/formats.md. It is an encoded TableHead, and then each list as encoded Picks.
#pragma once

#include <span>
#include <vector>

#include "geometry/picks.h"
#include "protocol/listing.h"
#include "transfer/jobs/transfer.h"

namespace sluice::directory {

inline constexpr std::uint32_t kTableFormat = 1;
inline constexpr std::uint64_t kMaxTableBytes = 4 * kGiB;

// The same elements of several arrays, which have one shape and one size of element.
struct TableEntry {
  geometry::Picks arrays;
  std::uint32_t list = 0;
  std::uint32_t axis = 0;
  std::uint32_t axes = 1;  // The list stands for this many, from `axis`.
  Box box;                 // It has one axis for them, which counts the list's indices.
};

struct TableHead {
  std::uint32_t format = kTableFormat;
  Rank participant = 0;
  std::uint32_t lists = 0;
  std::vector<TableEntry> entries;
};

struct Table {
  TableHead head;
  std::vector<geometry::Picks> lists{};
  std::vector<ByteView> packed{};        // The same, as they are stored.
  std::vector<std::uint64_t> offsets{};  // In the put, of each entry's first array.
};

// `listing` is the last patch of the put's layout. All three are safe on any input.
[[nodiscard]] Result<Table> ReadTable(std::span<const ArraySpec> arrays, const core::Patch& listing,
                                      ByteView bytes);
// Whether the entry could go with a list whose greatest index is `last_index`.
[[nodiscard]] bool Fits(const TableEntry& entry, std::int64_t last_index,
                        std::span<const ArraySpec> arrays);
// The same for a box, with a list for `axes` axes from `axis`, in an array of this shape.
[[nodiscard]] bool FitsList(const Box& box, std::uint64_t axis, std::uint64_t axes,
                            std::int64_t last_index, std::span<const std::uint64_t> shape);

// Adds the reading of a put's table to the job. `table` has its length.
void WantTable(transfer::GetJob& job, Placement put, std::uint64_t start,
               const core::Patch& listing, ByteSpan table);

[[nodiscard]] inline auto SenselessLists() {
  return Fail(Code::kSystem, "a put's index lists make no sense");
}

}  // namespace sluice::directory
