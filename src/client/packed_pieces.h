// Packed copies of pieces that are put later, once their step's declaration is known. The ADIOS2
// engine keeps its blocks so.
#pragma once

#include "client/states/states.h"
#include "sluice/client.h"

namespace sluice::client {

class PackedPieces {
 public:
  // They take longer than plain copies, so they are for writers whose link is the limit. No call of
  // the writer may be running.
  [[nodiscard]] static bool Suit(const Writer& writer);

  // Copies the values of a piece that has no index list, and returns the copy's name. In Put, a
  // piece with that as its `data`, as many elements and no strides has those values.
  [[nodiscard]] Result<const void*> Add(const Source& piece);
  [[nodiscard]] Bytes Unpack(const void* name) const;
  void Clear() { copies_.clear(); }

  [[nodiscard]] Status Put(const Writer& writer, Step step, const Declaration& declaration,
                           std::span<const Source> pieces, PutOptions options) const;

 private:
  CopiesOfPieces copies_;
};

}  // namespace sluice::client
