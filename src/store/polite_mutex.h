// A mutex that a long job can share with short ones.
#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>
#include <thread>

namespace sluice::store {

// A thread that unlocks a std::mutex and locks it again wins every time, because a waiter takes far
// longer to wake. So working in batches shortens nobody's wait without LetOthersIn between them.
class PoliteMutex {
 public:
  void lock() {
    if (mutex_.try_lock()) return;
    ++arrived_;
    mutex_.lock();
    ++admitted_;
  }
  void unlock() { mutex_.unlock(); }

  // Call it unlocked. Returns once as many threads as are now waiting have had the lock.
  void LetOthersIn() const {
    for (const std::uint64_t arrived = arrived_; admitted_ < arrived;) std::this_thread::yield();
  }

 private:
  std::mutex mutex_;
  std::atomic<std::uint64_t> arrived_ = 0;
  std::atomic<std::uint64_t> admitted_ = 0;
};

}  // namespace sluice::store
