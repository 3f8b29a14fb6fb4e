// A rewind that a reader has heard of, and its caller has not. It goes to the first call that the
// caller waits for, and until the caller has it, no other call may open a step of the new attempt.
#pragma once

#include <atomic>
#include <optional>

#include "sluice/error.h"

namespace sluice::client {

class UntakenRewind {
 public:
  // No call has it yet. Any thread may ask.
  [[nodiscard]] bool offered() const { return offered_; }
  [[nodiscard]] bool untaken() const { return news_.has_value(); }

  void Offer(Error news) {
    news_ = std::move(news);
    offered_ = true;
  }
  Error Hand() {
    offered_ = false;
    return news_.value();
  }
  void Clear() { news_.reset(); }

 private:
  std::optional<Error> news_;
  std::atomic<bool> offered_ = false;
};

}  // namespace sluice::client
