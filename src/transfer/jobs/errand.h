// What a caller shares with its transfers, which may run on other threads.
#pragma once

#include <atomic>

#include "base/checksum.h"

namespace sluice::transfer {

class Errand {
 public:
  explicit Errand(std::string_view stream, std::string_view group = {})
      : stream_(ChecksumOf(std::as_bytes(std::span(stream))) +
                3 * std::uint64_t{ChecksumOf(std::as_bytes(std::span(group)))}) {}

  // Tells its stream, and its group of readers, from the host's others.
  [[nodiscard]] std::uint64_t stream() const { return stream_; }
  // When bytes last moved: its own, or those of the transfers that it waits behind.
  [[nodiscard]] Instant moved_at() const { return moved_at_.load(std::memory_order_relaxed); }
  void NoteMoved(Instant at) {
    if (at > moved_at()) moved_at_.store(at, std::memory_order_relaxed);
  }
  // What has moved since then was in vain.
  void TakeBackTo(Instant at) { moved_at_.store(at, std::memory_order_relaxed); }

 private:
  std::uint64_t stream_;
  std::atomic<Instant> moved_at_ = Instant::min();
};

}  // namespace sluice::transfer
