#include "io/scratch_pool.h"

#include <algorithm>
#include <list>
#include <mutex>
#include <vector>

#include "base/extent_allocator.h"
#include "io/aligned_buffer.h"
#include "io/shortage.h"

namespace sluice::io {

class ScratchPool::Shared : public std::enable_shared_from_this<Shared> {
 public:
  explicit Shared(std::uint64_t bytes) : memory_(bytes), allocator_(Granules(bytes)) {}

  Lease TryTake(std::uint64_t bytes) {
    const std::scoped_lock lock(mutex_);
    return waiters_.empty() ? Allocate(bytes) : nullptr;
  }

  void Take(std::uint64_t bytes, Granted granted) {
    Check(bytes <= memory_.bytes().size(), "a lease fits its pool");
    std::unique_lock lock(mutex_);
    waiters_.push_back({bytes, std::move(granted)});
    Grant(std::move(lock));
  }

  std::uint64_t Bytes() const { return memory_.bytes().size(); }

  bool HasWaiters() const {
    const std::scoped_lock lock(mutex_);
    return !waiters_.empty();
  }

  std::uint64_t FreeBytes() const {
    const std::scoped_lock lock(mutex_);
    return allocator_.free_granules() * kGranuleBytes;
  }

  void DismissWaiters() {
    std::list<Waiter> dismissed;
    const std::scoped_lock lock(mutex_);
    dismissed.swap(waiters_);
  }

 private:
  static constexpr std::uint64_t kGranuleBytes = 256;

  struct Waiter {
    std::uint64_t bytes = 0;
    Granted granted;
  };

  class Loan {
   public:
    Loan(std::shared_ptr<Shared> pool, Extent extent, std::uint64_t size)
        : bytes(pool->memory_.bytes().subspan(extent.first * kGranuleBytes, size)),
          pool_(std::move(pool)),
          extent_(extent) {}
    Loan(const Loan&) = delete;
    Loan& operator=(const Loan&) = delete;
    ~Loan() {
      Survive([this] { pool_->Return(extent_); });
    }

    const ByteSpan bytes;

   private:
    std::shared_ptr<Shared> pool_;
    Extent extent_;
  };

  static std::uint32_t Granules(std::uint64_t bytes) {
    return static_cast<std::uint32_t>(std::max<std::uint64_t>(1, DivideUp(bytes, kGranuleBytes)));
  }

  Lease Allocate(std::uint64_t bytes) {
    const std::optional<Extent> extent = allocator_.Take(Granules(bytes));
    if (!extent) return nullptr;
    const auto loan = std::make_shared<Loan>(shared_from_this(), *extent, bytes);
    return {loan, &loan->bytes};
  }

  void Return(Extent extent) {
    std::unique_lock lock(mutex_);
    allocator_.Free(extent);
    Grant(std::move(lock));
  }

  void Grant(std::unique_lock<std::mutex> lock) {
    std::vector<std::pair<Granted, Lease>> grants;
    for (; !waiters_.empty(); waiters_.pop_front()) {
      Lease lease = Allocate(waiters_.front().bytes);
      if (!lease) break;
      grants.emplace_back(std::move(waiters_.front().granted), std::move(lease));
    }
    lock.unlock();
    for (auto& [granted, lease] : grants) granted(std::move(lease));
  }

  const AlignedBuffer memory_;
  mutable std::mutex mutex_;
  ExtentAllocator allocator_;
  std::list<Waiter> waiters_;  // Unlike a deque, an empty one takes no memory.
};

ScratchPool::ScratchPool(std::uint64_t bytes) : shared_(std::make_shared<Shared>(bytes)) {}
ScratchPool::~ScratchPool() { shared_->DismissWaiters(); }

ScratchPool::Lease ScratchPool::TryTake(std::uint64_t bytes) { return shared_->TryTake(bytes); }
void ScratchPool::Take(std::uint64_t bytes, Granted granted) {
  shared_->Take(bytes, std::move(granted));
}
bool ScratchPool::HasWaiters() const { return shared_->HasWaiters(); }
std::uint64_t ScratchPool::bytes() const { return shared_->Bytes(); }
std::uint64_t ScratchPool::free_bytes() const { return shared_->FreeBytes(); }

}  // namespace sluice::io
