// The conversions that have a float of 16 bits at either end. See docs/element-types.md.
#pragma once

#include <span>

#include "base/basics.h"
#include "sluice/dtype.h"

namespace sluice::packing {

// The values that stand for missing ones, as the bits of float64.
using WideMarks = std::span<const std::uint64_t>;

// What a mark becomes in an array of 16-bit floats.
[[nodiscard]] float ShortMark(DType dtype, double mark);
// Between two types of real floats. False if a value that is no mark was too large for `to`.
bool Recast(DType from, ByteView in, DType to, ByteSpan out, WideMarks marks);
// As Rounded, for floats of 16 bits. Marks stay, as do values that would become one.
void RoundShort(DType dtype, unsigned dropped_bits, ByteView in, ByteSpan out, WideMarks marks);

}  // namespace sluice::packing
