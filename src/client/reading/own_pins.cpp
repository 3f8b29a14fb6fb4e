#include "client/reading/own_pins.h"

#include "base/periods.h"

namespace sluice::client {

bool IsOverdue(const StepState& step, Instant now) {
  const Timeout limit = step.reader->limits.time;
  return limit > Timeout() && step.open_index != 0 &&
         std::chrono::floor<Timeout>(now - step.opened_at) >= limit;
}

std::vector<StepPtr> OwnPins::Overdue(Instant now) const {
  std::vector<StepPtr> overdue;
  for (const std::weak_ptr<StepState>& held : steps_) {
    StepPtr step = held.lock();
    if (step && step->pinned && !step->overran && IsOverdue(*step, now))
      overdue.push_back(std::move(step));
  }
  return overdue;
}

std::optional<std::vector<Token>> OwnPins::TakeList(Instant now) {
  // A longer ping would wait for the gateway's memory.
  constexpr std::size_t kMostListed = 160;
  if (!ever_ || now < next_list_) return std::nullopt;
  next_list_ = now + kLeasePeriod / 2;
  std::vector<Token> tokens;
  std::erase_if(steps_, [&](const std::weak_ptr<StepState>& held) {
    const std::shared_ptr<const StepState> step = held.lock();
    if (step && step->pinned) tokens.push_back(step->pin.token);
    return !step;
  });
  if (tokens.size() > kMostListed) return std::nullopt;
  return tokens;
}

}  // namespace sluice::client
