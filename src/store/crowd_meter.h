// Tells when most of what a data thread sends is one and the same read, for many readers.
#pragma once

#include <algorithm>

#include "base/basics.h"

namespace sluice::store {

class CrowdMeter {
 public:
  // Sending a smaller read elsewhere would cost this node about as much as serving it.
  static constexpr std::uint64_t kLeastBytes = 32 * kKiB;

  // `read` and `reader` are hashes or keys. Returns whether other nodes should share this read.
  // Where several reads are popular, the striping has spread the region already, and it says no.
  bool Note(std::uint64_t read, std::uint64_t bytes, std::uint64_t reader, Instant now) {
    if (now - std::exchange(noted_at_, now) > kLull) lead_bytes_ = 0;
    if (lead_bytes_ == 0) leader_ = read;
    if (read != leader_) {
      lead_bytes_ -= std::min(lead_bytes_, 2 * bytes);
      return false;
    }
    if (std::exchange(last_reader_, reader) != reader) {
      lead_bytes_ = std::min(lead_bytes_ + bytes, 2 * kCrowdBytes);
    }
    return lead_bytes_ > kCrowdBytes;
  }

 private:
  static constexpr std::uint64_t kCrowdBytes = 8 * kMiB;
  // Readers that come further apart than this do not wait for each other.
  static constexpr Duration kLull = 100ms;

  std::uint64_t leader_ = 0;
  std::uint64_t lead_bytes_ = 0;  // Its bytes, less twice those of other reads.
  std::uint64_t last_reader_ = 0;
  Instant noted_at_;
};

}  // namespace sluice::store
