// Why a buffer waits for room, in words.
#pragma once

#include <optional>
#include <string>

#include "migration/v2/core/state.h"

namespace sluice::migration::v2 {

// For one state. It finds out what holds the room only once, however many buffers wait.
class Waits {
 public:
  explicit Waits(const State& state) : state_(state) {}

  [[nodiscard]] std::string Why(const Buffer& buffer);

 private:
  const State& state_;
  std::optional<std::string> holders_;
};

}  // namespace sluice::migration::v2
