// How long a call goes on trying.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "io/coroutine.h"
#include "sluice/model.h"
#include "transfer/jobs/errand.h"

namespace sluice::client {

// A gateway answers at the deadline with the reason for the wait, which is worth waiting for.
inline constexpr Duration kGrace = 500ms;

// Counts the time for which the process was suspended, from the gaps between its ticks.
class Suspensions {
 public:
  explicit Suspensions(Instant now) : ticked_at_(now) {}

  // It includes a gap that has not yet ended, since answers may be seen before the next tick.
  [[nodiscard]] Duration Total(Instant now) const {
    constexpr Duration kShortest = 2s;
    return total_ + (now - ticked_at_ >= kShortest ? now - ticked_at_ : Duration());
  }
  // Whether one has just ended.
  bool Tick(Instant now) {
    const Duration before = std::exchange(total_, Total(now));
    ticked_at_ = now;
    return total_ != before;
  }

 private:
  Instant ticked_at_;
  Duration total_{};
};

// One call's deadline, which suspensions put off, and its way of retrying.
class Tries {
 public:
  Tries(io::Loop& loop, const Suspensions& suspensions, Timeout timeout);

  // The default timeout then begins anew whenever the errand moves. A caller's own does not.
  void Follow(std::shared_ptr<const transfer::Errand> errand);
  [[nodiscard]] std::shared_ptr<const transfer::Errand> errand() const { return errand_; }

  [[nodiscard]] Instant deadline() const;
  [[nodiscard]] Duration Suspended() const;
  [[nodiscard]] Timeout Left() const;
  [[nodiscard]] Timeout Spent() const;
  // Whether to try again after `error`. If so, it has paused for a while first.
  io::Coroutine<bool> Retry(const Error& error);
  // The same where a retry moves the same bytes again, which must not put the end off for ever.
  // `until` is empty at the first failure.
  io::Coroutine<bool> Redo(const Error& error, std::optional<Instant>& until);
  // No error is retried from now on.
  void GiveUp() { given_up_ = true; }
  // The cluster holds the call back for this reason. That is what the caller is told if its time
  // runs out, unless the cluster has since been out of reach for longer than a change of gateway.
  void NoteHeld(Error why) { hold_ = Hold{std::move(why)}; }
  // Does that, until the call is let go or has ended.
  [[nodiscard]] std::function<void(Error)> HoldListener();
  // The call waits for another, if this gives one, and is held back for that one's reason.
  void WaitBehind(std::function<const Tries*()> first) { first_ = std::move(first); }
  // Its time is up, but not its grace, and it has been told no such reason.
  [[nodiscard]] bool AwaitsReason() const;
  void NoteLetGo() {
    hold_.reset();
    listening_.reset();
  }
  // Why the call has for some seconds failed to get through. It gives that only once.
  [[nodiscard]] std::optional<Error> TakeObstacle();
  // What to tell the caller if the call is cut short.
  [[nodiscard]] const std::optional<Error>& last_error() const { return last_error_; }

  // Explain gives the error for the caller, which names what the call concerned.
  void Concern(const std::string& stream, std::optional<Step> step = std::nullopt);
  [[nodiscard]] Error Explain(Error error) const;

 private:
  // When the timeout last began, and for how long the call had been suspended by then.
  struct Start {
    Instant at;
    Duration suspended{};
  };

  struct Hold {
    Error why;
    std::optional<Instant> unheard_since{};
  };

  // Failures to get through, of which each came soon after the one before.
  struct Blockage {
    Instant first;
    Instant last;
    Error why;
  };

  void CatchUpWithErrand() const;

  io::Loop& loop_;
  const Suspensions& suspensions_;
  Duration suspended_before_;
  Instant began_;
  Timeout timeout_;
  std::shared_ptr<const transfer::Errand> errand_;
  mutable Start start_;
  Start start_before_errand_;
  mutable Duration suspended_at_last_look_{};
  std::optional<Instant> failing_since_;
  std::optional<Error> last_error_;
  std::optional<Hold> hold_;
  std::function<const Tries*()> first_;
  std::optional<io::Lifetime> listening_;
  std::optional<Blockage> blockage_;
  bool obstacle_told_ = false;
  bool given_up_ = false;
  std::string stream_;
  std::optional<Step> step_;
};

}  // namespace sluice::client
