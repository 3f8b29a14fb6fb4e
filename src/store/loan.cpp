#include "store/loan.h"

#include <algorithm>

namespace sluice::store {
namespace {

// Each takes the kernel up to half a millisecond.
constexpr int kPiecesAtOnce = 32;

}  // namespace

void Loan::Set(std::uint64_t bytes) {
  for (int pieces = 0; pieces < kPiecesAtOnce; ++pieces) {
    if (bytes_ > bytes) {
      if (!TakeBackLast()) return;
      continue;
    }
    // A record is a little longer than its fragment, and the loan is never exceeded.
    const std::uint64_t length =
        std::min<std::uint64_t>((bytes - bytes_) / 8 * 7, kMaxFragmentBytes);
    const auto piece = length >= kBlockBytes ? index_.SetAside(length) : std::nullopt;
    if (!piece) return;
    bytes_ += StoredBytes(length);
    for (const ByteSpan span : pieces_.emplace_back(Piece{piece->first, piece->second}).spans) {
      if (pages_ != nullptr) pages_->GiveUp(span);
    }
  }
}

bool Loan::TakeBackLast() {
  const Piece& piece = pieces_.back();
  const auto take_back = [this](ByteSpan span) {
    return pages_ == nullptr || pages_->TakeBack(span);
  };
  if (!std::ranges::all_of(piece.spans, take_back)) return false;
  index_.PutBack(piece.slot);
  bytes_ -= StoredBytes(piece.slot.length);
  pieces_.pop_back();
  return true;
}

}  // namespace sluice::store
