#include "store/loan.h"

#include <algorithm>
#include <bit>

namespace sluice::store {
namespace {

// Each takes the kernel up to half a millisecond.
constexpr std::uint64_t kPieceBytes = kMiB;
constexpr std::uint64_t kBytesLentAtOnce = 32 * kPieceBytes;

// It asks again afterwards, since other threads and nodes take pages at the same time.
bool TakeIfSpare(io::Pages& pages, ByteSpan part) {
  return pages.CanSpare(part.size()) && pages.TakeBack(part) && pages.CanSpare(0);
}

}  // namespace

Status Loan::Resume() {
  if (pages_ == nullptr) return {};
  for (const ByteSpan hole : pages_->Holes()) {
    if (Resume(hole)) continue;
    return Fail(Code::kSystem, "cannot allocate the arena: its file system is full");
  }
  std::ranges::reverse(pieces_);
  return {};
}

// A copy of the file may have holes wherever it had zeros, and those must be filled.
bool Loan::Resume(ByteSpan hole) {
  if (index_.SetAside(hole)) {
    Lend(hole);
    return true;
  }
  if (hole.size() <= kPieceBytes) return pages_->TakeBack(hole);
  const std::uint64_t half = std::bit_floor(hole.size() - 1);
  return Resume(hole.first(half)) && Resume(hole.subspan(half));
}

std::uint64_t Loan::Set(std::uint64_t bytes) {
  {
    const std::scoped_lock lock(mutex_);
    wanted_bytes_ = bytes;
  }
  const std::uint64_t before = LentBytes();
  if (before > bytes + kBytesLentAtOnce && !loops_.empty() && !refused_) {
    if (workers_ > 0) return 0;
    workers_ = loops_.size();
    for (io::Loop* loop : loops_) Work(*loop);
    return 0;
  }
  for (std::uint64_t lent = before; lent > bytes && lent + kBytesLentAtOnce > before;) {
    const bool taken = TakeBack(kPieceBytes);
    lent = LentBytes();
    if (!taken) return lent - std::min(lent, bytes);
  }
  refused_ = false;
  RaiseTo(std::min(bytes, before + kBytesLentAtOnce));
  return 0;
}

void Loan::RaiseTo(std::uint64_t bytes) {
  for (std::uint64_t lent = LentBytes(); lent + kBlockBytes <= bytes; lent = LentBytes()) {
    const ByteSpan piece = index_.SetAside(std::min(bytes - lent, kPieceBytes));
    if (piece.empty()) return;
    Lend(piece);
  }
}

std::uint64_t Loan::ReturningBytes() const {
  if (workers_ == 0) return 0;
  const std::scoped_lock lock(mutex_);
  return bytes_ - std::min(bytes_, wanted_bytes_);
}

bool Loan::TakeBackMore() { return workers_ > 0 && !refused_ && TakeBack(kBytesLentAtOnce); }

void Loan::Work(io::Loop& loop) {
  loop.Post([this, &loop] {
    if (TakeBackMore()) return Work(loop);
    --workers_;
  });
}

std::uint64_t Loan::LentBytes() const {
  const std::scoped_lock lock(mutex_);
  return bytes_;
}

// The pages go before any other thread can take the piece back.
void Loan::Lend(ByteSpan piece) {
  if (pages_ != nullptr) pages_->GiveUp(piece);
  const std::scoped_lock lock(mutex_);
  pieces_.push_back(piece);
  bytes_ += piece.size();
}

bool Loan::TakeBack(std::uint64_t most_bytes) {
  ByteSpan part;
  {
    const std::scoped_lock lock(mutex_);
    if (bytes_ <= wanted_bytes_) return false;
    ByteSpan& last = pieces_.back();
    part = last.first(
        std::min({last.size(), most_bytes, RoundUp(bytes_ - wanted_bytes_, kPieceBytes)}));
    last = last.subspan(part.size());
    if (last.empty()) pieces_.pop_back();
    bytes_ -= part.size();
  }
  if (pages_ != nullptr && !TakeIfSpare(*pages_, part)) {
    refused_ = true;
    Lend(part);
    return false;
  }
  index_.PutBack(part);
  return true;
}

}  // namespace sluice::store
