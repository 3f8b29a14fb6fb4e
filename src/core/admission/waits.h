// Why a buffer waits for room, in words.
#pragma once

#include <optional>
#include <string>

#include "core/admission/room.h"
#include "core/state.h"

namespace sluice::core {

// For one state. It finds out what holds the room only once, however many buffers wait.
class Waits {
 public:
  explicit Waits(const State& state) : state_(state), overpromised_(Overpromised(state)) {}

  // Whether some ranks' puts to it would wait.
  [[nodiscard]] bool HoldsPuts(const Buffer& buffer) const;
  // For a buffer of which that is so.
  [[nodiscard]] std::string Why(const Buffer& buffer);

 private:
  [[nodiscard]] std::string WithHolders(const std::string& why);

  const State& state_;
  bool overpromised_;
  std::optional<std::string> holders_;
};

}  // namespace sluice::core
