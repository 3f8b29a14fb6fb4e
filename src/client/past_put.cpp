#include "client/past_put.h"

#include <algorithm>

namespace sluice::client {
namespace {

constexpr std::size_t kLeastPieces = 64;
constexpr std::size_t kMostPieces = 16'384;  // About 8 MiB.

bool HasList(const Source& piece) { return static_cast<bool>(piece.list); }

bool Repeats(const Source& piece, const Source& kept) {
  return !HasList(piece) &&
         std::tie(piece.data, piece.box, piece.dtype, piece.strides, piece.array) ==
             std::tie(kept.data, kept.box, kept.dtype, kept.strides, kept.array);
}

}  // namespace

PastPut::Contents PastPut::Find(const Schema& schema, const std::vector<Source>& pieces) const {
  const bool same = schema.digest() == declaration_ && std::ranges::equal(pieces, pieces_, Repeats);
  return same ? contents_ : nullptr;
}

void PastPut::Keep(const Schema& schema, std::vector<Source> pieces, Contents contents) {
  if (contents == contents_ || pieces.size() < kLeastPieces || pieces.size() > kMostPieces ||
      std::ranges::any_of(pieces, HasList)) {
    return;
  }
  declaration_ = schema.digest();
  pieces_ = std::move(pieces);
  contents_ = std::move(contents);
}

}  // namespace sluice::client
