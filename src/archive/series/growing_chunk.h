// A compressed chunk that gains rows without being written again, and is valid at every moment.
//
// A Blosc frame has a table of where each of its blocks lies. Here a row is a whole number of
// blocks, and those of missing rows all point to one block of fill values. A row is appended to the
// file and synced, and only then does the table point to it. A checksum follows each block, where
// readers do not look.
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
  ChunkForm(std::size_t row, std::size_t element, ByteView fill, bool fill_is_late = false);

  [[nodiscard]] static std::size_t RowsFor(std::size_t row_bytes);

  std::size_t row_bytes;
  std::size_t element_bytes;
  std::size_t rows;
  std::size_t row_blocks;
  bool has_fill;  // Otherwise readers cannot do without the file, even if all its rows are missing.
  Bytes filler;   // A block of a missing row.
  // Otherwise each missing row gets blocks of its own, since a file may be older than the fill
  // value.
  bool shares_filler;
};

// All of its rows, or none if there is no such file.
[[nodiscard]] Result<Bytes> ReadChunk(const std::filesystem::path& path);
// Gives it only missing rows, unless it exists.
[[nodiscard]] Status EnsureChunk(const std::filesystem::path& path, ChunkForm form);

// Replaces a chunk's rows from `first_row` on. Those that it is not given become missing.
class ChunkTail {
 public:
  // Unless this process has written the file before, it checks the earlier rows, and copies them to
  // a new one. See fence.h.
  ChunkTail(std::filesystem::path path, const ChunkForm& form, std::size_t first_row,
            bool is_own = false)
      : path_(std::move(path)),
        form_(&form),
        first_block_(first_row * form.row_blocks),
        is_own_(is_own) {}

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

  // With no values, the row is missing.
  [[nodiscard]] Status Add(ByteView row);
  [[nodiscard]] bool IsFull() const {
    return first_block_ + starts_.size() == form_->rows * form_->row_blocks;
  }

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
  [[nodiscard]] Status Open();
  [[nodiscard]] Status OpenDraft(ByteView earlier_blocks);
  [[nodiscard]] Status WriteBlocks();
  [[nodiscard]] Status Outcome(bool succeeded) const;

  std::filesystem::path path_;
  const ChunkForm* form_;
  std::size_t first_block_;
  bool is_own_;
  std::vector<std::optional<std::uint32_t>>
      starts_;                 // Of each new block, from the frame's old end.
  std::uint32_t written_ = 0;  // So many bytes of those blocks are in the file,
  Bytes blocks_;               // and these follow.
  Table table_;
  io::Descriptor file_;  // None if nothing is to be written.
  bool is_draft_ = false;
};

// For a chunk that should exist. A network file system may remember that a name was missing, and
// only a call that could create it makes that ask again. False if it is missing indeed.
[[nodiscard]] Result<bool> RevealChunk(const std::filesystem::path& path);

}  // namespace sluice::archive
