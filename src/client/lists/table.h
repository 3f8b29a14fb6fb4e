// The part of a put that is against index lists, as it is stored. See docs/formats.md.
//
// First come the arrays of each entry, packed, with their indices ascending. Then comes the table:
// an encoded TableHead, and each list as encoded Picks. A put so depends on no other put or step.
#pragma once

#include "client/pieces.h"
#include "protocol/listing.h"
#include "protocol/packed_layout.h"

namespace sluice::client {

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

// All that a put stores. It points into the caller's pieces.
struct PutContents {
  core::Layout layout;
  std::vector<transfer::PutJob::Part> parts;

  std::shared_ptr<const Bytes> head{};       // Of the table, if there is one.
  std::size_t table_parts = 0;               // They are the last.
  core::Named<core::PackedLayout> packed{};  // Of `layout`, once the put has been checked.
  bool may_overlap = false;  // An array has a piece with a list, and some other piece.

  [[nodiscard]] Bytes Table() const;
};

// The order in which the pieces were given makes no difference, nor that of a list's entries.
[[nodiscard]] Result<PutContents> ContentsOf(const Schema& schema, Rank participant,
                                             const std::vector<Source>& pieces);

}  // namespace sluice::client
