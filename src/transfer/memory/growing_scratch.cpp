#include "transfer/memory/growing_scratch.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

constexpr std::size_t kPoolBytes = kMiB;
constexpr std::size_t kKeptPools = 8;
constexpr Duration kTrimAfter = 2s;

Scratch ScratchOf(io::ScratchPool::Lease lease) {
  const ByteSpan bytes = *lease;
  return {bytes, std::move(lease)};
}

}  // namespace

Scratch GrowingScratch::Take(std::size_t bytes) {
  used_ = true;
  if (!trim_due_ && loop_ != nullptr) TrimLater();
  for (io::ScratchPool& pool : pools_) {
    if (io::ScratchPool::Lease lease = pool.TryTake(bytes)) return ScratchOf(std::move(lease));
  }
  return ScratchOf(pools_.emplace_back(std::max(bytes, kPoolBytes)).TryTake(bytes));
}

std::size_t GrowingScratch::idle_bytes() const {
  std::size_t bytes = 0;
  for (const io::ScratchPool& pool : pools_) bytes += pool.free_bytes();
  return bytes;
}

void GrowingScratch::TrimLater() {
  trim_due_ = true;
  loop_->After(kTrimAfter, lifetime_.Guard([this] {
    // The memory of a pool that is given up lasts as long as its leases.
    const std::size_t kept = std::exchange(used_, false) ? kKeptPools : 0;
    while (pools_.size() > kept) pools_.pop_back();
    trim_due_ = false;
    if (!pools_.empty()) TrimLater();
  }));
}

}  // namespace sluice::transfer
