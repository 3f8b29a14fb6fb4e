// From a put's pieces to what it stores.
#pragma once

#include "client/states/states.h"

namespace sluice::client {

// Larger puts gain little by sharing stripes, since their own are as wide as any.
inline constexpr std::uint64_t kMostSmallPutBytes = 512 * kKiB;

// In the caller's memory, if they are small. Safe on pieces that have not been checked.
[[nodiscard]] std::optional<std::uint64_t> BytesIfSmall(std::span<const Source> pieces);
[[nodiscard]] inline bool AreSmall(std::span<const Source> pieces) {
  return BytesIfSmall(pieces).has_value();
}

// Of pieces that are not shared.
[[nodiscard]] Result<PutContents> ArrangePieces(const Schema& schema, Rank participant,
                                                const std::vector<Source>& pieces);

// Checks a call whose schema is known, except that its index lists may overlap each other. It
// takes the call's shared values out of its pieces. Any thread may call it.
[[nodiscard]] Result<PutContents> ArrangePut(PutCall& call, Rank participant);

// Copies the bytes to be stored to the start of `to`. Fails if they must not be committed.
[[nodiscard]] Status CopyBytes(const PutContents& contents, ByteSpan to);

// Fails if what has been read of the call's bytes must not be committed.
[[nodiscard]] Status TakeFlaws(const PutCall& call);

}  // namespace sluice::client
