// A caller's values that are stored in another form than they have in its memory.
#pragma once

#include "geometry/strided.h"
#include "packing/conversion.h"

namespace sluice::transfer {

struct Converted {
  geometry::Strided source;  // In the caller's memory.
  packing::Conversion conversion;

  // Of what is stored.
  [[nodiscard]] std::uint64_t bytes() const {
    return source.bytes() / conversion.in_bytes() * conversion.out_bytes();
  }
  // Makes the stored bytes that start at `from`. Either end may lie inside an element.
  void Gather(const std::byte* base, std::uint64_t from, ByteSpan out) const;
};

}  // namespace sluice::transfer
