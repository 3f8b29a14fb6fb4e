// A put's layout as the ledger is sent it and keeps it: each distinct list of boxes once, with the
// arrays that are cut by it.
//
// The outline is a series of parts. A part starts with a byte:
//   0 to 8       one box of that many axes: its starts, then its counts
//   kNamedList   several boxes, by the digest of their list
//   kListing     see listing.h: its name, its table's bytes, its bytes and its offset. It comes
//   last
// The first two go on with a count of runs, and each ArrayRun. A list is its number of axes, then
// each box's starts and counts.
#pragma once

#include <optional>
#include <vector>

#include <boost/container/small_vector.hpp>

#include "base/codec.h"
#include "protocol/layout.h"
#include "protocol/terms.h"

namespace sluice::core {

struct PackedLayout {
  Bytes outline;  // Its digest names the layout.
  std::vector<Bytes> lists;
};

// The layout's arrays are in ascending order, or else the ledger will refuse it.
[[nodiscard]] Named<PackedLayout> Pack(const Layout& layout);

// Consecutive arrays that have the same boxes. They follow one another in the put.
struct ArrayRun {
  std::uint32_t first_array = 0;
  std::uint32_t arrays = 1;
  std::uint32_t element_bytes = 0;
  std::uint64_t offset = 0;

  [[nodiscard]] std::uint32_t end_array() const { return first_array + arrays; }
};

// So that finding an array in a part is quick. Boxes that have more runs take several parts.
inline constexpr std::size_t kMostRunsInPart = 32;

struct LayoutPart {
  Box box;  // Unless it has a list.
  std::optional<Digest> list;
  boost::container::small_vector<ArrayRun, 2> runs;  // In the order of their arrays.
  std::optional<Patch> listing;                      // Instead of all the rest.
};

// Takes the first part off `outline`. Nothing if that is malformed.
[[nodiscard]] std::optional<LayoutPart> TakePart(ByteView& outline);
// How a part that is no listing starts, before its runs.
[[nodiscard]] Bytes HeadOf(const LayoutPart& part);
// The next box of a list.
[[nodiscard]] Box ReadBox(codec::Reader& reader, std::size_t axes);

}  // namespace sluice::core
