#include "client/reading/own_pins.h"

#include "base/periods.h"

namespace sluice::client {

std::optional<std::vector<Token>> OwnPins::TakeList(Instant now) {
  // A longer ping would wait for the gateway's memory.
  constexpr std::size_t kMostListed = 160;
  if (!ever_ || now < next_list_) return std::nullopt;
  next_list_ = now + kLeasePeriod / 2;
  std::vector<Token> tokens;
  std::erase_if(steps_, [&](const std::weak_ptr<const StepState>& held) {
    const std::shared_ptr<const StepState> step = held.lock();
    if (step && step->pinned) tokens.push_back(step->pin.token);
    return !step;
  });
  if (tokens.size() > kMostListed) return std::nullopt;
  return tokens;
}

}  // namespace sluice::client
