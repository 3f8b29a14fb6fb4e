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
    // Most holders are done in less time than it takes to put a thread to sleep and wake it.
    for (int tries = 0; tries < kTries; ++tries) {
      if (mutex_.try_lock()) return;
      Pause();
    }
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
  static constexpr int kTries = 40;

  static void Pause() {
#ifdef __x86_64__
    for (int i = 0; i < 4; ++i) __builtin_ia32_pause();
#endif
  }

  std::mutex mutex_;
  std::atomic<std::uint64_t> arrived_ = 0;
  std::atomic<std::uint64_t> admitted_ = 0;
};

}  // namespace sluice::store
