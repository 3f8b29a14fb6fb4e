// Pieces that take only every Nth index along some axes.
#pragma once

#include <algorithm>
#include <span>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::client {

template <class P>
[[nodiscard]] bool SkipsIndices(const P& piece) {
  return std::ranges::any_of(piece.every, [](std::uint64_t every) { return every != 1; });
}

[[nodiscard]] inline bool IsBox(const Target& piece) { return !piece.list && !SkipsIndices(piece); }

[[nodiscard]] inline std::uint64_t EveryAlong(const Target& piece, std::size_t axis) {
  return piece.every.empty() ? 1 : piece.every[axis];
}

// For a piece that would fit the shape if it skipped nothing. The error does not name the array.
[[nodiscard]] Status CheckEvery(const Source& piece, std::span<const std::uint64_t> shape);
[[nodiscard]] Status CheckEvery(const Target& piece, std::span<const std::uint64_t> shape);

}  // namespace sluice::client
