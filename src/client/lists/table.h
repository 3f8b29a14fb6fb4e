// The part of a put that is against index lists, as it is stored. See docs/formats.md.
//
// First come the arrays of each entry, packed, with their indices ascending. Then comes the table
// (directory/table_format.h). A put so depends on no other put or step.
#pragma once

#include "client/pieces/pieces.h"
#include "directory/table_format.h"
#include "protocol/packed_layout.h"

namespace sluice::client {

using directory::kMaxTableBytes;
using directory::TableEntry;
using directory::TableHead;

// All that a put stores. It points into the caller's pieces.
struct PutContents {
  core::Layout layout;
  std::vector<transfer::PutJob::Part> parts;

  std::shared_ptr<const Bytes> head{};       // Of the table, if there is one.
  std::size_t table_parts = 0;               // They are the last.
  core::Named<core::PackedLayout> packed{};  // Of `layout`, once the put has been checked.
  bool may_overlap = false;  // An array has a piece with a list, and some other piece.
  // If the step has fixed arrays: for each part before the table, the place of its piece.
  std::vector<std::uint32_t> sources{};

  [[nodiscard]] Bytes Table() const;
  // Fails if the bytes that were gathered since the last call must not be committed.
  [[nodiscard]] Status TakeFlaws() const;
};

// The order in which the pieces were given makes no difference, nor that of a list's entries.
[[nodiscard]] Result<PutContents> ContentsOf(const Schema& schema, Rank participant,
                                             const std::vector<Source>& pieces);

// Puts of one piece each against the list of that name, of ascending arrays, with one table for
// all. It points where they do.
[[nodiscard]] Result<PutContents> JoinListed(const Schema& schema, const Digest& list,
                                             std::span<const PutContents* const> puts);

}  // namespace sluice::client
