#include "client/pieces/every.h"

namespace sluice::client {

Status CheckEvery(const Source& piece, std::span<const std::uint64_t> /*shape*/) {
  if (!SkipsIndices(piece) && piece.every.size() <= piece.box.count.size()) return {};
  return Fail(Code::kInvalidArgument,
              "`every` is only for gets: put such points with an index list");
}

Status CheckEvery(const Target& piece, std::span<const std::uint64_t> shape) {
  const auto& [start, count] = piece.box;
  if (!piece.every.empty() && piece.every.size() != count.size()) {
    return Fail(Code::kInvalidArgument, "`every` has {} numbers for {} axes", piece.every.size(),
                count.size());
  }
  for (std::size_t axis = 0; axis < piece.every.size(); ++axis) {
    const std::uint64_t every = piece.every[axis];
    if (every == 1) continue;
    if (every == 0) return Fail(Code::kInvalidArgument, "`every` must be at least 1");
    if (piece.list && axis == piece.axis) {
      return Fail(Code::kInvalidArgument, "`every` must be 1 along the index list, not {}", every);
    }
    const bool follows_list = piece.list && axis > piece.axis;
    const std::uint64_t length = shape[follows_list ? axis + shape.size() - count.size() : axis];
    if (count[axis] > 1 && count[axis] - 1 > (length - 1 - start[axis]) / every) {
      return Fail(Code::kInvalidArgument,
                  "{} indices that are {} apart go past the end of an axis of {}, with {} left out "
                  "at its start",
                  count[axis], every, length, start[axis]);
    }
  }
  return {};
}

}  // namespace sluice::client
