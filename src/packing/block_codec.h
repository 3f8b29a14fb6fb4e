// Packs a block of an array's elements without loss. docs/formats.md describes what it writes.
//
// The same input gives the same bytes on every processor. Any thread may call these, and keeps
// about 200 KiB from its first call on.
#pragma once

#include "base/basics.h"
#include "sluice/dtype.h"

namespace sluice::packing {

inline constexpr std::size_t kMaxBlockBytes = 64 * kKiB;

// Where an element's neighbours are. A wrong extent costs only room, and a block may start
// anywhere.
struct Grid {
  DType dtype = DType::kUint8;
  std::uint64_t row = 0;   // Elements in a row, or 0.
  std::uint64_t rows = 0;  // Rows in a level, or 0.
};

struct Section;

// The inner loops, for one instruction set.
struct Kernels;
// Those that this processor has, the fastest first.
[[nodiscard]] std::span<const Kernels* const> UsableKernels();

// Hardly any block touches more than its own size of this.
constexpr std::size_t RoomToPack(std::size_t raw_bytes) { return 5 * raw_bytes + 4 * kKiB; }

// Whether PackBlock would not even try: the block is too short, or a sample of it is noise.
[[nodiscard]] bool IsHopeless(ByteView raw, const Grid& grid);

// Returns the bytes written, which are fewer than the block's, or 0 if it is better left as it is.
// Any alignment will do.
[[nodiscard]] std::size_t PackBlock(ByteView raw, const Grid& grid, ByteSpan out,
                                    const Kernels& kernels = *UsableKernels().front());

// Safe on any bytes. It fails unless `packed` is exactly a block of the size of `raw`. But a block
// has no checksum, so a damaged one may well unpack to other values. If it is given `work`, the
// thread keeps no memory of its own.
[[nodiscard]] bool UnpackBlock(ByteView packed, ByteSpan raw,
                               const Kernels& kernels = *UsableKernels().front(),
                               Section* work = nullptr);

}  // namespace sluice::packing
