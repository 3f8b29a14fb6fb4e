// The pins that a session has, or is asking for. Its renewals list them, and the leader ends any
// other. So a request that reaches the ledger late keeps no step for a client that lacks it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/states/states.h"

namespace sluice::client {

// Whether a worker has had the step for its time limit.
[[nodiscard]] bool IsOverdue(const StepState& step, Instant now);

class OwnPins {
 public:
  // Before its pin is asked for.
  void Add(const std::shared_ptr<StepState>& step) {
    steps_.emplace_back(step);
    ever_ = true;
  }
  // None if it is too soon after the last list, or they are too many for a ping.
  [[nodiscard]] std::optional<std::vector<Token>> TakeList(Instant now);
  [[nodiscard]] std::vector<StepPtr> Overdue(Instant now) const;

 private:
  std::vector<std::weak_ptr<StepState>> steps_;
  bool ever_ = false;
  Instant next_list_ = Instant::min();
};

}  // namespace sluice::client
