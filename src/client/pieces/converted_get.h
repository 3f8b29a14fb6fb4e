// A get into floats of the other size than their array's. It goes through a buffer of bounded size,
// a batch at a time.
#pragma once

#include <list>

#include "client/pieces/pieces.h"

namespace sluice::client {

class ConvertedGet {
 public:
  // Takes those of the checked pieces that need converting.
  ConvertedGet(const Schema& schema, std::vector<Numbered<Target>>& pieces);

  [[nodiscard]] bool done() const { return waiting_.empty(); }
  // What to get next, as it is stored.
  [[nodiscard]] std::vector<Target> NextBatch();
  // Once that has come, converts it into the caller's memory.
  [[nodiscard]] Status Deliver() const;
  [[nodiscard]] std::uint64_t UnitsToDeliver() const { return buffer_.size() / 16; }

 private:
  struct Slab {
    const ArraySpec* array = nullptr;
    Target wanted;
    std::size_t offset = 0;  // In the buffer.

    [[nodiscard]] std::uint64_t stored_bytes() const;
  };

  // Halves the first waiting slab until it fits a batch, or has only its index list left.
  void CutFirst();
  [[nodiscard]] static Target AsStored(const Slab& slab);

  std::list<Slab> waiting_;
  std::vector<Slab> batch_;
  Bytes buffer_;
};

}  // namespace sluice::client
