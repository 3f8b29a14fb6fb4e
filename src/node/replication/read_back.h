// Finds out whether a file still has what was written to it, a little at a time.
#pragma once

#include <vector>

#include "base/checksum.h"
#include "io/directory.h"

namespace sluice::node {

class ReadBack {
 public:
  ReadBack(io::Directory& directory, const char* name) : directory_(directory), name_(name) {}

  // Replaces the file if `whole`, and otherwise appends to it. Either is synced.
  [[nodiscard]] Status Store(bool whole, ByteView bytes);
  // Reads the next part of what has been stored.
  [[nodiscard]] Status CheckSome();

 private:
  struct Piece {
    std::size_t bytes = 0;
    Checksum checksum = 0;
  };

  io::Directory& directory_;
  const char* name_;
  std::vector<Piece> pieces_;
  std::size_t next_piece_ = 0;
  std::uint64_t next_offset_ = 0;
};

}  // namespace sluice::node
