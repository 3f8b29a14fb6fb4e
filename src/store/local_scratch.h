// Memory for payload that passes through one data thread: gathered replies, or arriving fragments.
//
// Most has moved on moments later, so the same bytes serve again while they are in that core's
// cache. A pool that threads share costs a lock, and pulls its bytes from one core to another.
#pragma once

#include <atomic>
#include <memory>

#include "store/aligned_buffer.h"
#include "store/record.h"
#include "store/scratch_pool.h"

namespace sluice::store {

// It and its leases stay on one thread. The leases may outlive it.
class LocalScratch {
 public:
  // Any reply from a fragment of the usual size.
  static constexpr std::uint64_t kBytes = RoundUp(BodyBytes(256 * kKiB), kCacheLineBytes);

  // Null if there is no room. Room comes back only once every lease has ended.
  [[nodiscard]] ScratchPool::Lease TryTake(std::uint64_t bytes) {
    if (memory_.use_count() == 1) used_ = 0;
    if (bytes > kBytes - used_) return nullptr;
    const auto loan = std::make_shared<Loan>(Loan{memory_, memory_->bytes().subspan(used_, bytes)});
    used_ += RoundUp(bytes, kCacheLineBytes);
    return {loan, &loan->bytes};
  }

 private:
  struct Loan {
    std::shared_ptr<const AlignedBuffer> memory;
    ByteSpan bytes;
  };

  std::shared_ptr<const AlignedBuffer> memory_ = std::make_shared<AlignedBuffer>(kBytes);
  std::uint64_t used_ = 0;
};

// Bounds the memory of all of a store's. Thread-safe.
class LocalScratchQuota {
 public:
  explicit LocalScratchQuota(std::uint64_t bytes) : most_(bytes / kHeapBytes) {}

  // Null once the quota is spent. It is never given back.
  [[nodiscard]] std::unique_ptr<LocalScratch> Take() {
    return asked_++ < most_ ? std::make_unique<LocalScratch>() : nullptr;
  }

 private:
  static constexpr std::uint64_t kHeapBytes = RoundUp(LocalScratch::kBytes, io::kDirectAlignment);

  std::uint64_t most_;
  std::atomic<std::uint64_t> asked_ = 0;
};

}  // namespace sluice::store
