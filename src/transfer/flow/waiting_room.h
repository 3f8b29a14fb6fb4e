// The bells of the clients that wait for a seat on their host's board, in order of arrival. It lies
// in shared memory, and is empty when that is zeros.
//
// A call may be lost: on a client that has ended, or that has not yet written its bell down. So
// callers go by the seats that are free, and a waiting client still looks now and then.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>

#include "io/neighbours.h"

namespace sluice::transfer {

class WaitingRoom {
 public:
  // Never 0.
  using Number = std::uint64_t;

  [[nodiscard]] Number Enter(io::Neighbours::Bell bell) {
    const Number number = ++entered_;
    bells_[number % bells_.size()] = bell;
    return number;
  }
  [[nodiscard]] bool IsCalled(Number number) const { return number <= called_; }
  [[nodiscard]] std::size_t size() const {
    const Number called = called_;
    return std::min<std::size_t>(entered_ - called, bells_.size());
  }

  void Call(std::size_t most, io::Neighbours& neighbours) {
    for (Number called = called_; most > 0 && called < entered_; called = called_) {
      if (!called_.compare_exchange_strong(called, called + 1)) continue;
      neighbours.Ring(bells_[(called + 1) % bells_.size()]);
      --most;
    }
  }

 private:
  std::atomic<Number> entered_;
  std::atomic<Number> called_;
  std::array<std::atomic<io::Neighbours::Bell>, 8192> bells_;
};

}  // namespace sluice::transfer
