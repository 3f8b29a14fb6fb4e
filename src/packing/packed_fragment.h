// A packed fragment: a directory, then blocks that unpack one by one. See docs/formats.md.
//
// The directory has a checksum of each block as the producer had it, so whoever unpacks one gets
// those very bytes or a failure, whatever the codec does.
#pragma once

#include <functional>
#include <optional>

#include "packing/band.h"

namespace sluice::packing {

// Bytes that follow one another in a fragment, and are elements of one grid.
struct Stretch {
  Grid grid;
  std::size_t bytes = 0;
  std::uint64_t before = 0;  // How many bytes of the grid lie before it.
};

inline constexpr std::size_t kWorkBytes = kMaxBlockBytes + RoomToPack(kMaxBlockBytes);
inline constexpr std::size_t kUnpackingBytes = kMaxBlockBytes + kMaxBandBytes;

// Whether all of it is noise, or too short to pack. It is safe on bytes that change meanwhile.
[[nodiscard]] bool IsHopeless(ByteView raw, std::span<const Stretch> stretches);

// The stretches add up to `raw`, and `work` has kWorkBytes. Returns how much of `out` it has
// filled, or 0 if that is too small. The same input gives the same bytes, and any padding may
// follow them.
[[nodiscard]] std::size_t PackFragment(ByteView raw, std::span<const Stretch> stretches,
                                       ByteSpan work, ByteSpan out);

// Reads a packed fragment, which it borrows. Safe on any bytes.
class PackedFragment {
 public:
  // Nothing if its directory is malformed.
  [[nodiscard]] static std::optional<PackedFragment> Open(ByteView stored);

  // How many bytes it unpacks to.
  [[nodiscard]] std::uint32_t span() const { return span_; }

  // Visits the blocks and bands that have any of the unpacked bytes [begin, end), in order, each
  // with its offset. It takes kUnpackingBytes of `room`. False at the first that is not as the
  // producer had it. `work` is as for UnpackBlock.
  //
  // If there is a `wants`, the bytes of the strips that it turns down are left undefined. A block
  // is one strip.
  using Visit = std::function<void(std::uint32_t offset, ByteView bytes)>;
  using Wants = std::function<bool(const Strip&)>;
  [[nodiscard]] bool Unpack(std::uint32_t begin, std::uint32_t end, ByteSpan room,
                            const Visit& visit, const Wants& wants = {},
                            Section* work = nullptr) const;

 private:
  ByteView directory_;
  ByteView blocks_;
  std::uint32_t span_ = 0;
};

}  // namespace sluice::packing
