#include "node/replication/read_back.h"

namespace sluice::node {
namespace {

constexpr std::size_t kReadBackBytes = 256 * kKiB;

}  // namespace

Status ReadBack::Store(bool whole, ByteView bytes) {
  Status stored = whole ? directory_.Write(name_, bytes) : directory_.AppendAndSync(name_, bytes);
  if (whole || !stored) {
    pieces_.clear();
    next_piece_ = next_offset_ = 0;
  }
  for (; stored && !bytes.empty(); bytes = bytes.subspan(pieces_.back().bytes)) {
    const ByteView piece = bytes.first(std::min(bytes.size(), kReadBackBytes));
    pieces_.push_back({piece.size(), ChecksumOf(piece)});
  }
  return stored;
}

Status ReadBack::CheckSome() {
  if (pieces_.empty()) return {};
  std::size_t total = 0;
  for (const Piece& piece : std::span(pieces_).subspan(next_piece_)) {
    if (total + piece.bytes > kReadBackBytes) break;
    total += piece.bytes;
  }
  Bytes found(total);
  if (Status read = directory_.Read(name_, next_offset_, found); !read) return read;
  for (ByteView rest = found; !rest.empty(); ++next_piece_) {
    const Piece& piece = pieces_[next_piece_];
    if (ChecksumOf(rest.first(piece.bytes)) != piece.checksum)
      return Fail(Code::kDataLost, "{} is damaged", name_);
    rest = rest.subspan(piece.bytes);
    next_offset_ += piece.bytes;
  }
  if (next_piece_ == pieces_.size()) next_piece_ = next_offset_ = 0;
  return {};
}

}  // namespace sluice::node
