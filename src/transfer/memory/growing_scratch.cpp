#include "transfer/memory/growing_scratch.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

constexpr std::size_t kPoolBytes = kMiB;
constexpr std::size_t kKeptPools = 8;
constexpr Duration kTrimAfter = 2s;
constexpr std::uint64_t kLastingBytes = 4 * kMiB;
constexpr Duration kLastingFor = 10min;

Scratch ScratchOf(io::ScratchPool::Lease lease) {
  const ByteSpan bytes = *lease;
  return {bytes, std::move(lease)};
}

}  // namespace

Scratch GrowingScratch::Take(std::size_t bytes) {
  used_ = true;
  for (io::ScratchPool& pool : pools_) {
    if (io::ScratchPool::Lease lease = pool.TryTake(bytes)) return ScratchOf(std::move(lease));
  }
  Scratch scratch = ScratchOf(
      pools_.emplace_back(RoundUp(std::max(bytes, kPoolBytes), kPoolBytes)).TryTake(bytes));
  if (loop_ != nullptr && (!trim_ || trim_is_late_)) TrimLater();
  return scratch;
}

std::size_t GrowingScratch::idle_bytes() const {
  std::size_t bytes = 0;
  for (const io::ScratchPool& pool : pools_) bytes += pool.free_bytes();
  return bytes;
}

std::size_t GrowingScratch::LastingPools() const {
  std::size_t count = 0;
  std::uint64_t bytes = 0;
  for (const io::ScratchPool& pool : pools_) {
    bytes += pool.bytes();
    if (!recurs_ || bytes > kLastingBytes) break;
    ++count;
  }
  return count;
}

void GrowingScratch::TrimLater() {
  trim_is_late_ = LastingPools() == pools_.size();
  loop_->After(trim_is_late_ ? kLastingFor : kTrimAfter, trim_.emplace().Guard([this] {
    const std::size_t if_unused = trim_is_late_ ? 0 : LastingPools();
    const std::size_t kept = std::exchange(used_, false) ? kKeptPools : if_unused;
    // The memory of a pool that is given up lasts as long as its leases.
    while (pools_.size() > kept) pools_.pop_back();
    recurs_ |= pools_.empty();
    pools_.empty() ? trim_.reset() : TrimLater();
  }));
}

}  // namespace sluice::transfer
