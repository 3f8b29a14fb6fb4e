#include "node/leader/eviction_account.h"

#include <algorithm>
#include <array>

namespace sluice::node {
namespace {

// Evictions may lose one part in this many of a run's time.
constexpr int kTimePerLoss = 16;

}  // namespace

void EvictionAccount::Note(const Look& look, Duration now) {
  if (!noted_at_) finished_steps_ = look.finished_steps;
  const Duration elapsed = now - std::exchange(noted_at_, now).value_or(now);
  was_held_ = was_held_ || look.held;
  if (running_for_ && !look.held) *running_for_ += elapsed;

  const std::uint64_t before = std::exchange(finished_steps_, look.finished_steps);
  if (look.finished_steps > before) {
    if (running_for_) {
      const Duration took = *running_for_ / (look.finished_steps - before);
      if (was_held_) {
        held_step_time_ = took;
      } else {
        step_times_.push_back(took);
      }
    }
    running_for_ = Duration::zero();
    was_held_ = false;
  }

  // What is saved up while all goes well is only what the producers would never feel: after a lag
  // they fill memory again while the readers fetch from flash. More is for readers that may be
  // waiting for the model, which those who have just freed a step were not.
  const Duration unfelt = StepTime() * look.steps_in_memory;
  const Duration earned = credit_ + elapsed / kTimePerLoss;
  credit_ = look.held && !look.freed ? earned : std::min(earned, unfelt);
}

bool EvictionAccount::Pay(Duration delay, bool paused) {
  // Both times are rough, and an error here would be repeated for every step of a long lag.
  const Duration saving = StepTime() * 3 / 4;
  const Duration loss = std::max(delay - saving, Duration::zero());
  if (loss > (paused ? credit_ : Duration::zero())) return false;
  credit_ -= loss;
  return true;
}

// The median, which one late rank or one checkpoint does not move.
Duration EvictionAccount::StepTime() const {
  if (step_times_.empty()) return held_step_time_;
  std::array<Duration, kTimedSteps> storage{};
  const std::span times(storage.begin(), std::ranges::copy(step_times_, storage.begin()).out);
  const auto middle = times.begin() + (std::ssize(times) - 1) / 2;
  std::ranges::nth_element(times, middle);
  return *middle;
}

}  // namespace sluice::node
