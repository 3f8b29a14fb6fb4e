#include "io/send_queue.h"

#include <limits>

namespace sluice::io {
namespace {

// Up to here, copying heads together is cheaper than giving each its own segment.
constexpr std::size_t kPackedBytes = 16 * kKiB;
constexpr std::size_t kFirstReserveBytes = 256;

std::size_t BodyBytes(const Frame& frame) {
  std::size_t total = 0;
  for (const ByteView part : frame.body) total += part.size();
  return total;
}

void Append(Bytes& to, ByteView more) { to.insert(to.end(), more.begin(), more.end()); }

}  // namespace

Bytes Segments::Join() const {
  Bytes joined;
  joined.reserve(bytes_);
  for (const iovec& part : parts_) {
    Append(joined, {static_cast<const std::byte*>(part.iov_base), part.iov_len});
  }
  return joined;
}

std::size_t SendQueue::Push(Frame frame) {
  const std::size_t body_bytes = BodyBytes(frame);
  Check(std::max(frame.head.size(), body_bytes) <= std::numeric_limits<std::uint32_t>::max(),
        "a head or body is under 4 GiB");
  const FramePrefix prefix{static_cast<std::uint32_t>(frame.head.size()),
                           static_cast<std::uint32_t>(body_bytes)};
  bytes_ += sizeof prefix + frame.head.size() + body_bytes;

  if (chunks_.empty() || !chunks_.back().body.empty() || chunks_.back().owner ||
      chunks_.back().head.size() >= kPackedBytes) {
    chunks_.emplace_back().head.reserve(kFirstReserveBytes);
  }
  Frame& last = chunks_.back();
  Append(last.head, std::as_bytes(std::span(&prefix, 1)));
  if (frame.head.size() >= kPackedBytes) {
    chunks_.push_back(std::move(frame));
  } else {
    Append(last.head, frame.head);
    last.body = std::move(frame.body);
    last.owner = std::move(frame.owner);
    last.lendable = frame.lendable;
  }
  return body_bytes;
}

void SendQueue::Peek(Segments& segments, std::size_t enough_bytes) const {
  std::size_t to_skip = front_sent_;
  const auto add = [&](ByteView part, bool lendable) {
    const std::size_t skipped = std::min(to_skip, part.size());
    to_skip -= skipped;
    return segments.Add(part.subspan(skipped), lendable);
  };
  for (const Frame& chunk : chunks_) {
    if (segments.bytes() >= enough_bytes || !add(chunk.head, false)) return;
    for (const ByteView part : chunk.body) {
      if (!add(part, chunk.lendable)) return;
    }
  }
}

SendQueue::Chunks SendQueue::Pop(std::size_t sent_bytes) {
  bytes_ -= sent_bytes;
  front_sent_ += sent_bytes;
  Chunks sent;
  while (!chunks_.empty()) {
    const std::size_t length = chunks_.front().head.size() + BodyBytes(chunks_.front());
    if (front_sent_ < length) break;
    front_sent_ -= length;
    sent.splice(sent.end(), chunks_, chunks_.begin());
  }
  return sent;
}

void SendQueue::PutBack(ByteView bytes) {
  if (bytes.empty()) return;
  Check(front_sent_ == 0, "bytes are put back between whole frames");
  chunks_.push_front({Bytes(bytes.begin(), bytes.end())});
  bytes_ += bytes.size();
}

}  // namespace sluice::io
