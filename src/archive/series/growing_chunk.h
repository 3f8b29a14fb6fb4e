// A compressed chunk that gains rows without being written again, and is valid at every moment.
//
// A Blosc frame has a table of where each of its blocks lies. Here a block is one row, and the rows
// that are missing all point to one block of fill values. A row is appended to the file and synced,
// and only then does the table point to it.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/basics.h"
#include "io/descriptor.h"

namespace sluice::archive {

// What all chunks of a variable have in common.
struct ChunkForm {
  // `fill` is one element, or empty for zeros.
  ChunkForm(std::size_t row, std::size_t element, ByteView fill);

  [[nodiscard]] static std::size_t RowsFor(std::size_t row_bytes);

  std::size_t row_bytes;
  std::size_t element_bytes;
  std::size_t rows;
  bool has_fill;  // Otherwise readers cannot do without the file, even if all its rows are missing.
  Bytes filler;   // The block of a missing row.
};

// Replaces a chunk's rows from `first_row` on. Those that it is not given become missing.
class ChunkTail {
 public:
  ChunkTail(std::filesystem::path path, const ChunkForm& form, std::size_t first_row)
      : path_(std::move(path)), form_(&form), first_row_(first_row) {}

  // With no values, the row is missing.
  void Add(ByteView row);
  [[nodiscard]] bool IsFull() const { return first_row_ + starts_.size() == form_->rows; }

  // They are on the disk when this returns. After a failure, the earlier rows are as they were.
  [[nodiscard]] static Status Write(std::span<ChunkTail> tails);

 private:
  // A frame's header and table.
  using Table = std::vector<std::uint32_t>;

  // The three moves of a write. Files take each together, so that they share the disk's waits.
  [[nodiscard]] Status WriteRows();
  [[nodiscard]] Status PointToRows();
  [[nodiscard]] Status Settle();

  [[nodiscard]] Table EmptyTable() const;
  [[nodiscard]] Status Append();
  [[nodiscard]] Status WriteDraft(ByteView earlier_blocks);
  void EnterRows(std::uint32_t from);
  [[nodiscard]] Status Outcome(bool succeeded) const;

  std::filesystem::path path_;
  const ChunkForm* form_;
  std::size_t first_row_;
  Bytes blocks_;
  std::vector<std::optional<std::uint32_t>> starts_;  // In `blocks_`, of each row.
  Table table_;
  io::Descriptor file_;  // None if nothing is to be written.
  bool is_draft_ = false;
};

}  // namespace sluice::archive
