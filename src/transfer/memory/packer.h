// Makes a data fragment of a put, packed or raw.
#pragma once

#include "transfer/memory/put_bytes.h"

namespace sluice::transfer {

struct EncodedFragment {
  SharedFragment stored{};  // Null if it spans no bytes.
  // The rest is zero for parity.
  Digest digest{};          // Its share of the put's, which is of raw bytes.
  std::byte length_code{};  // See base/striping.h.

  [[nodiscard]] bool packed() const { return length_code != std::byte{0}; }
};

// What the put's copy holds of this data fragment, if it has one that is cut alike.
[[nodiscard]] const EncodedFragment* ReadyMade(const PutBytes& put, const Striping& striping,
                                               std::uint64_t fragment);

// Whether a data fragment would stay raw, as far as that shows without copying it.
[[nodiscard]] bool IsHopeless(const PutBytes& put, const Striping& striping,
                              std::uint64_t fragment);

// With `pack`, it stays raw only if packing would save little.
[[nodiscard]] EncodedFragment EncodeData(const PutBytes& put, const Striping& striping,
                                         std::uint64_t fragment, bool pack, GrowingScratch& pool);

}  // namespace sluice::transfer
