// What is worked out once for an index list, and how a piece is seen through it.
#pragma once

#include <optional>

#include "base/checksum.h"
#include "geometry/selection.h"
#include "sluice/model.h"

namespace sluice::client {

// A "place" is the number of an entry in the list as it was given.
struct SortedList {
  std::uint64_t entries = 0;
  std::uint32_t axes = 1;
  bool skips = false;

  geometry::Picks indices;  // Each once, ascending.
  geometry::Picks places;   // Where each of them comes.

  // The other places of indices that come more than once.
  geometry::Picks repeats;
  geometry::Picks originals;  // For each, the one that `places` has for its index.
  std::optional<std::int64_t> repeated_index;

  Bytes packed;     // `indices`, encoded.
  Digest name;      // Of `packed`, and so the same in whatever order the indices came.
  Digest identity;  // Of the entries in their order.
};

// Whether a piece that has a list fits an array of this shape. The error does not name the array.
template <class P>
[[nodiscard]] Status CheckListed(const P& piece, std::span<const std::uint64_t> shape);

// What a checked piece that is not empty chooses, with or without a list.
template <class P>
[[nodiscard]] geometry::Selection SelectionOf(const P& piece, std::span<const std::uint64_t> shape);

// A selection has each index once. This gives the entries of the piece's list that repeat an index,
// if there are any, the values that were read for it.
void CopyRepeats(const Target& piece, const geometry::Selection& selection);

}  // namespace sluice::client
