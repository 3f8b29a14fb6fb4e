// The pages most recently read from flash. Neighbouring records share pages, as do thin reads of
// one record. Whole records are kept by ReadCache.
#pragma once

#include <vector>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "io/aligned_buffer.h"
#include "store/flash/segment.h"

namespace sluice::store {

// First in, first out. Segment numbers are not reused, so nothing goes stale. Not thread-safe.
class PageCache {
 public:
  static constexpr std::uint64_t kPageBytes = io::kDirectAlignment;
  using Key = std::pair<SegmentNumber, std::uint32_t>;  // And the page's number within it.

  explicit PageCache(std::uint64_t bytes) : memory_(bytes), keys_(bytes / kPageBytes) {}

  // Empty if it is not cached.
  [[nodiscard]] ByteView Find(const Key& key) const {
    const auto frame = frames_.find(key);
    return frame == frames_.end() ? ByteView{} : Frame(frame->second);
  }

  // The key must not be cached.
  void Insert(const Key& key, ByteView page) {
    frames_.erase(std::exchange(keys_[oldest_], key));
    frames_.emplace(key, oldest_);
    std::ranges::copy(page, Frame(oldest_).begin());
    oldest_ = (oldest_ + 1) % keys_.size();
  }

  void Clear() {
    frames_.clear();
    std::ranges::fill(keys_, Key{});
  }

 private:
  [[nodiscard]] ByteSpan Frame(std::size_t frame) const {
    return memory_.bytes().subspan(frame * kPageBytes, kPageBytes);
  }

  io::AlignedBuffer memory_;
  std::vector<Key> keys_;  // By frame.
  boost::unordered_flat_map<Key, std::size_t> frames_;
  std::size_t oldest_ = 0;
};

}  // namespace sluice::store
