// A fixed amount of memory for payload on its way through.
#pragma once

#include <functional>
#include <memory>

#include "base/basics.h"

namespace sluice::io {

// Thread-safe. First come, first served, so large requests do not starve. Bytes that have just come
// back are lent before any that were never used, and start on a cache line.
class ScratchPool {
 public:
  // The bytes go back when the last copy is destroyed, which may be after the pool is.
  using Lease = std::shared_ptr<const ByteSpan>;
  // Runs on whichever thread made room, so it should only hand the lease on.
  using Granted = std::function<void(Lease)>;

  explicit ScratchPool(std::uint64_t bytes);
  ScratchPool(const ScratchPool&) = delete;
  ScratchPool& operator=(const ScratchPool&) = delete;
  ~ScratchPool();

  // Null if it would have to wait. `Take` may not ask for more than the pool has.
  [[nodiscard]] Lease TryTake(std::uint64_t bytes);
  void Take(std::uint64_t bytes, Granted granted);
  [[nodiscard]] bool HasWaiters() const;
  [[nodiscard]] std::uint64_t bytes() const;
  [[nodiscard]] std::uint64_t free_bytes() const;

 private:
  class Shared;
  std::shared_ptr<Shared> shared_;
};

}  // namespace sluice::io
