// Lets computations that may take long be stopped by whoever began them. See
// client/waiting/background_work.h.
#pragma once

#include <atomic>
#include <cstdint>

namespace sluice {

// Bounds what its thread may exert for as long as it lives.
class Effort {
 public:
  struct Stopped {};  // No std::exception, so that only the effort's owner catches it.

  // `stop`, if given, may be set by another thread.
  explicit Effort(std::uint64_t most_units, const std::atomic<bool>* stop = nullptr);
  Effort(const Effort&) = delete;
  Effort& operator=(const Effort&) = delete;
  ~Effort();

 private:
  friend void Exert(std::uint64_t units);

  std::uint64_t units_left_;
  const std::atomic<bool>* stop_;
  Effort* outer_;
};

// Comes before that much work: a unit is some 10 ns, or what it takes to deal with one index.
// Throws Effort::Stopped if the thread has an effort that does not allow it.
void Exert(std::uint64_t units);

}  // namespace sluice
