// The pins that a session has, or is asking for. Its renewals list them, and the leader ends any
// other. So a request that reaches the ledger late keeps no step for a client that lacks it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/states/states.h"

namespace sluice::client {

class OwnPins {
 public:
  // Before its pin is asked for.
  void Add(const std::shared_ptr<const StepState>& step) {
    steps_.emplace_back(step);
    ever_ = true;
  }
  // None if it is too soon after the last list, or they are too many for a ping.
  [[nodiscard]] std::optional<std::vector<Token>> TakeList(Instant now);

 private:
  std::vector<std::weak_ptr<const StepState>> steps_;
  bool ever_ = false;
  Instant next_list_ = Instant::min();
};

}  // namespace sluice::client
