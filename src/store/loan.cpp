#include "store/loan.h"

#include <algorithm>

namespace sluice::store {
namespace {

// Each takes the kernel up to half a millisecond.
constexpr std::uint64_t kPieceBytes = kMiB;
constexpr std::uint64_t kBytesLentAtOnce = 32 * kPieceBytes;

}  // namespace

Status Loan::Resume() {
  if (pages_ == nullptr) return {};
  for (const ByteSpan hole : pages_->Holes()) {
    for (std::uint64_t at = 0; at < hole.size(); at += kPieceBytes) {
      const ByteSpan piece = hole.subspan(at, std::min(kPieceBytes, hole.size() - at));
      // A copy of the file may have holes wherever it had zeros.
      if (index_.SetAside(piece)) {
        Lend(piece);
      } else if (!pages_->TakeBack(piece)) {
        return Fail(Code::kSystem, "cannot allocate the arena: its file system is full");
      }
    }
  }
  return {};
}

std::uint64_t Loan::Set(std::uint64_t bytes) {
  const std::uint64_t before = bytes_;
  while (bytes_ > bytes && before - bytes_ < kBytesLentAtOnce) {
    if (!TakeBackLast()) return bytes_ - bytes;
  }
  RaiseTo(std::min(bytes, before + kBytesLentAtOnce));
  return 0;
}

void Loan::RaiseTo(std::uint64_t bytes) {
  while (bytes_ + kBlockBytes <= bytes) {
    const Spans pieces = index_.SetAside(std::min(bytes - bytes_, kPieceBytes));
    if (pieces.empty()) return;
    for (const ByteSpan piece : pieces) Lend(piece);
  }
}

void Loan::Lend(ByteSpan piece) {
  pieces_.push_back(piece);
  bytes_ += piece.size();
  if (pages_ != nullptr) pages_->GiveUp(piece);
}

bool Loan::TakeBackLast() {
  const ByteSpan piece = pieces_.back();
  if (pages_ != nullptr && !pages_->TakeBack(piece)) return false;
  index_.PutBack(piece);
  bytes_ -= piece.size();
  pieces_.pop_back();
  return true;
}

}  // namespace sluice::store
