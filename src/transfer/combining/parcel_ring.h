// Passes bytes between a host's processes, any of which may stop or die at any instruction.
//
// A writer takes the next bytes of a ring, whatever they hold, so nothing is locked, lent or freed.
// A parcel carries a digest of its bytes and its label, which the reader checks on its own copy.
// One that has been written over, even by a writer that resumes hours later, is therefore just
// missing.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/checksum.h"

namespace sluice::transfer {

// A view of shared memory.
class ParcelRing {
 public:
  struct Place {
    std::uint64_t start = 0;  // In all that has ever been written.
    std::uint64_t bytes = 0;
    Digest seal;
  };
  // Its words may be from different writes.
  class SharedPlace {
   public:
    void Store(const Place& place) {
      start_ = place.start;
      bytes_ = place.bytes;
      low_ = place.seal.low;
      high_ = place.seal.high;
    }
    [[nodiscard]] Place Load() const { return {start_, bytes_, {low_, high_}}; }

   private:
    std::atomic<std::uint64_t> start_, bytes_, low_, high_;
  };

  ParcelRing(std::atomic<std::uint64_t>& written, ByteSpan ring) : written_(written), ring_(ring) {}

  [[nodiscard]] std::size_t size() const { return ring_.size(); }

  // No two parcels have one label. The bytes are the caller's own, and fit the ring.
  [[nodiscard]] Place Write(std::uint64_t label, ByteView bytes) {
    const std::uint64_t start = written_.fetch_add(RoundUp(bytes.size(), kCacheLineBytes));
    const auto [first, second] = SpansOf(start, bytes.size());
    std::ranges::copy(bytes.first(first.size()), first.begin());
    std::ranges::copy(bytes.last(second.size()), second.begin());
    return {start, bytes.size(), SealOf(label, bytes)};
  }

  // Whether `into` now has just what was written under that label. Safe on any place.
  [[nodiscard]] bool Read(std::uint64_t label, const Place& place, ByteSpan into) const {
    if (place.bytes != into.size() || into.size() > ring_.size()) return false;
    const auto [first, second] = SpansOf(place.start, place.bytes);
    std::ranges::copy(second, std::ranges::copy(first, into.begin()).out);
    return SealOf(label, into) == place.seal;
  }

 private:
  [[nodiscard]] static Digest SealOf(std::uint64_t label, ByteView bytes) {
    const Digest digest = DigestOf(bytes);
    return {HashOf(label, digest.low), HashOf(label, digest.high)};
  }
  [[nodiscard]] std::pair<ByteSpan, ByteSpan> SpansOf(std::uint64_t start,
                                                      std::uint64_t bytes) const {
    const ByteSpan to_end = ring_.subspan(start % ring_.size());
    const ByteSpan first = to_end.first(std::min(bytes, to_end.size()));
    return {first, ring_.first(bytes - first.size())};
  }

  std::atomic<std::uint64_t>& written_;
  ByteSpan ring_;
};

}  // namespace sluice::transfer
