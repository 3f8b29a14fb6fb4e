// Whether evicting one of a stream's steps saves its producers more time than it costs them.
//
// An eviction lets the producers make one step during a lag instead of after it, which saves them
// the time of a step. The readers must then fetch it from flash, and free no memory meanwhile. If
// that takes longer than making it did, the difference is lost. Yet nobody can tell a break from a
// reader that waits for the model, so a small share of all time may be lost in that way.
// See journal/eviction-debt.md.
#pragma once

#include <optional>

#include <boost/circular_buffer.hpp>

#include "base/basics.h"

namespace sluice::node {

class EvictionAccount {
 public:
  struct Look {
    std::uint64_t finished_steps = 0;  // So far.
    bool held = false;                 // The producers wait for room.
    bool freed = false;                // The readers have freed a step since the last look.
    std::int64_t steps_in_memory = 0;  // As many as would fit.
  };

  // Call it regularly: it times the producers.
  void Note(const Look& look, Duration now);
  // Whether a step may be evicted that would hold its readers up for `delay`. If so, it is paid
  // for. Readers that have not `paused` are not waiting for the model, so no time is lost for them.
  [[nodiscard]] bool Pay(Duration delay, bool paused);

 private:
  static constexpr std::size_t kTimedSteps = 5;

  // What the producers take for a step when nothing holds them.
  [[nodiscard]] Duration StepTime() const;

  std::optional<Duration> noted_at_;
  Duration credit_{};
  std::uint64_t finished_steps_ = 0;
  // Since a step last finished:
  std::optional<Duration> running_for_;
  bool was_held_ = false;
  boost::circular_buffer<Duration> step_times_{kTimedSteps};
  // Of a step that was held. It stands in until one is not, since non-blocking puts hide their
  // producers' work in the wait.
  Duration held_step_time_{};
};

}  // namespace sluice::node
