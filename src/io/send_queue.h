// Frames on their way into a socket. On the wire, a frame is a FramePrefix, its head and its body.
#pragma once

#include <sys/uio.h>

#include <bitset>
#include <list>

#include <boost/container/static_vector.hpp>
#include <boost/endian/arithmetic.hpp>

#include "io/loop.h"

namespace sluice::io {

struct FramePrefix {
  boost::endian::little_uint32_t head_bytes;
  boost::endian::little_uint32_t body_bytes;
};

// The memory for one system call.
class Segments {
 public:
  // False if there is no room for another.
  bool Add(ByteView memory, bool lendable = false) {
    if (memory.empty()) return true;
    if (parts_.size() == parts_.capacity()) return false;
    lendable_[parts_.size()] = lendable;
    parts_.push_back({const_cast<std::byte*>(memory.data()), memory.size()});  // NOLINT: iovec
    bytes_ += memory.size();
    return true;
  }

  [[nodiscard]] std::span<iovec> parts() { return {parts_.data(), parts_.size()}; }
  [[nodiscard]] std::size_t bytes() const { return bytes_; }
  [[nodiscard]] bool lendable(std::size_t index) const { return lendable_[index]; }
  // A copy of all the parts.
  [[nodiscard]] Bytes Join() const;

 private:
  static constexpr std::size_t kMostParts = 128;

  boost::container::static_vector<iovec, kMostParts> parts_;
  std::bitset<kMostParts> lendable_;
  std::size_t bytes_ = 0;
};

// Holds no memory while it is empty.
class SendQueue {
 public:
  // Prefixes and small heads, packed together, and then one frame's body.
  using Chunks = std::list<Frame>;

  // Returns the length of the frame's body.
  std::size_t Push(Frame frame);
  // Adds what comes next, stopping soon after `enough_bytes`.
  void Peek(Segments& segments, std::size_t enough_bytes) const;
  // Returns what is done with, because letting go of an owner may call back into the channel.
  [[nodiscard]] Chunks Pop(std::size_t sent_bytes);
  // Puts bytes back that were popped but not sent. Nothing may have been popped since.
  void PutBack(ByteView bytes);

  [[nodiscard]] std::size_t bytes() const { return bytes_; }

 private:
  Chunks chunks_;
  std::size_t front_sent_ = 0;
  std::size_t bytes_ = 0;
};

}  // namespace sluice::io
