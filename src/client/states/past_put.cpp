#include "client/states/past_put.h"

#include <algorithm>

namespace sluice::client {
namespace {

constexpr std::size_t kLeastPieces = 64;
constexpr std::size_t kMostPieces = 16'384;  // About 8 MiB.

bool HasList(const Source& piece) { return static_cast<bool>(piece.list); }

bool Repeats(const Source& piece, const Source& kept) {
  const auto fields = [](const Source& of) {
    return std::tie(of.data, of.box, of.dtype, of.strides, of.array, of.dims, of.may_change,
                    of.every);
  };
  return !HasList(piece) && fields(piece) == fields(kept);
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
