// How a layout names what a put holds against index lists.
//
// Those arrays, and after them a table that gives their lists and places, end the put. The table is
// payload. The ledger knows only its name, and can tell neither overlaps nor holes in that part.
#pragma once

#include "base/checksum.h"
#include "protocol/layout.h"

namespace sluice::core {

struct Listing {
  Digest name;  // Of the table.
  std::uint64_t table_bytes = 0;
  std::uint64_t bytes = 0;  // With the table.
};

// A listing is the last patch of its layout, and is of an array that no declaration can have.
// In a layout that is wanted, any listing stands for all those of the step.
[[nodiscard]] inline bool IsListing(const Patch& patch) { return patch.first_array == kMaxArrays; }

inline void Append(Layout& layout, const Listing& listing) {
  const Box box{{listing.name.low, listing.name.high, listing.table_bytes}, {listing.bytes}};
  layout.push_back({kMaxArrays, 1, 1, box, BytesOf(layout)});
}

// Nothing unless Append could have made the patch. Safe on any input.
[[nodiscard]] inline std::optional<Listing> ListingOf(const Patch& patch) {
  const auto& [start, count] = patch.box;
  const bool sound = IsListing(patch) && patch.arrays == 1 && patch.element_bytes == 1 &&
                     start.size() == 3 && count.size() == 1 && start[2] > 0 && start[2] < count[0];
  return sound ? std::optional(Listing{{start[0], start[1]}, start[2], count[0]}) : std::nullopt;
}

// 0 if the layout has no listing.
[[nodiscard]] inline std::uint64_t TableBytesOf(const Layout& layout) {
  return layout.empty() ? 0 : ListingOf(layout.back()).value_or(Listing{}).table_bytes;
}

// A cut's name is the sum of its declaration's and its layouts', so their order does not matter.
[[nodiscard]] inline Digest CutWith(const Digest& cut, const Digest& layout) {
  return {cut.low + layout.low, cut.high + layout.high};
}
[[nodiscard]] inline Digest CutWithout(const Digest& cut, const Digest& layout) {
  return {cut.low - layout.low, cut.high - layout.high};
}

// What to ask for, to be given every listing of a step.
[[nodiscard]] inline Layout AllListings() {
  Layout wanted;
  Append(wanted, {.table_bytes = 1, .bytes = 2});
  return wanted;
}

}  // namespace sluice::core
