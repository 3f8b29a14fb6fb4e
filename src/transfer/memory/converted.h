// A caller's values that are stored in another form than they have in its memory.
#pragma once

#include <atomic>
#include <string>

#include "geometry/strided.h"
#include "packing/conversion.h"

namespace sluice::transfer {

struct Converted {
  geometry::Strided source;  // In the caller's memory.
  packing::Conversion conversion;
  std::string array;
  mutable std::atomic<bool> overflowed = false;  // Several threads may gather at once.

  // Of what is stored.
  [[nodiscard]] std::uint64_t bytes() const {
    return source.bytes() / conversion.in_bytes() * conversion.out_bytes();
  }
  // Makes the stored bytes that start at `from`. Either end may lie inside an element.
  void Gather(const std::byte* base, std::uint64_t from, ByteSpan out) const;
  // Fails if a value that was gathered since the last call is too large for float32. To look for
  // such values beforehand would take another pass over the caller's memory.
  [[nodiscard]] Status TakeOverflow() const;
};

}  // namespace sluice::transfer
