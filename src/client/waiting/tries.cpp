#include "client/waiting/tries.h"

#include <algorithm>

#include "base/periods.h"
#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::client {
namespace {

constexpr Duration kLongestPause = 500ms;
// Longer than an election.
constexpr Duration kTellOfObstacleAfter = 4s;

}  // namespace

Tries::Tries(io::Loop& loop, const Suspensions& suspensions, Timeout timeout)
    : loop_(loop),
      suspensions_(suspensions),
      suspended_before_(suspensions.Total(loop.Now())),
      began_(loop.Now()),
      timeout_(timeout),
      start_{began_},
      start_before_errand_(start_) {}

void Tries::Follow(std::shared_ptr<const transfer::Errand> errand) {
  if (timeout_ != kDefaultTimeout) return;
  CatchUpWithErrand();
  if (errand != errand_) start_before_errand_ = start_;
  errand_ = std::move(errand);
}

// A suspension since the last look may have come after the move, so it still counts.
void Tries::CatchUpWithErrand() const {
  const Duration suspended = std::exchange(suspended_at_last_look_, Suspended());
  if (!errand_) return;
  const Instant moved_at = errand_->moved_at();
  if (moved_at <= start_before_errand_.at) {
    start_ = start_before_errand_;
  } else if (moved_at != start_.at) {
    // A move that is taken back leaves an earlier one, since which any suspension may have come.
    start_ = {moved_at, moved_at > start_.at ? suspended : start_before_errand_.suspended};
  }
}

Duration Tries::Suspended() const { return suspensions_.Total(loop_.Now()) - suspended_before_; }

Instant Tries::deadline() const {
  if (errand_) CatchUpWithErrand();
  const Instant plain = io::DeadlineAfter(start_.at, timeout_);
  return plain + std::min(Suspended() - start_.suspended, Instant::max() - plain);
}

Timeout Tries::Left() const {
  return std::max(std::chrono::ceil<Timeout>(deadline() - loop_.Now()), Timeout::zero());
}

// A suspension counts from the last tick, which may have come before the call began.
Timeout Tries::Spent() const {
  return std::chrono::floor<Timeout>(std::max<Duration>(loop_.Now() - began_ - Suspended(), 0s));
}

io::Coroutine<bool> Tries::Retry(const Error& error) {
  const Instant now = loop_.Now();
  // Another cluster may have been given a dead node's address, so a refusal is not final either.
  const bool retryable = IsRetryable(error.code) || error.code == Code::kDenied;
  if (!retryable || given_up_ || now >= deadline()) co_return false;
  last_error_ = error;
  if (error.code == Code::kUnavailable || error.code == Code::kDenied) {
    const bool goes_on = blockage_ && now - blockage_->last < 3 * kMostGatewayPatience;
    blockage_ = Blockage{goes_on ? blockage_->first : now, now, error};
  }
  if (hold_ && !hold_->unheard_since) hold_->unheard_since = now;
  const bool first = !failing_since_;
  if (first) failing_since_ = now;
  const Duration pause = std::clamp<Duration>((now - *failing_since_) / 4, 1ms, kLongestPause);
  auto woken = io::Sleep(loop_, first ? Duration() : std::min(pause, deadline() - now));
  co_return co_await woken;
}

io::Coroutine<bool> Tries::Redo(const Error& error, std::optional<Instant>& until) {
  const Instant due = deadline() - Suspended();
  if (!until && start_.at > began_) until = due;
  if (until && loop_.Now() - Suspended() >= *until) co_return false;
  co_return co_await Retry(error);
}

bool Tries::AwaitsReason() const {
  return !hold_ && Left() == Timeout() && loop_.Now() - kGrace < deadline();
}

std::function<void(Error)> Tries::HoldListener() {
  if (!listening_) listening_.emplace();
  return listening_->Guard([this](Error why) { NoteHeld(std::move(why)); });
}

std::optional<Error> Tries::TakeObstacle() {
  if (obstacle_told_ || !blockage_ || blockage_->last - blockage_->first < kTellOfObstacleAfter ||
      Left() < duration_cast<Timeout>(kTellOfObstacleAfter)) {
    return std::nullopt;
  }
  obstacle_told_ = true;
  return blockage_->why;
}

void Tries::Concern(const std::string& stream, std::optional<Step> step) {
  stream_ = stream;
  step_ = step;
}

Error Tries::Explain(Error error) const {
  const Instant now = loop_.Now();
  const Tries* const first = first_ ? first_() : nullptr;
  const std::optional<Hold>& hold = first != nullptr ? first->hold_ : hold_;
  if (error.code == Code::kUnavailable && hold &&
      now - hold->unheard_since.value_or(now) < 2 * kMostGatewayPatience) {
    error = hold->why;
  }
  if (stream_.empty() || error.message.find(Quoted(stream_)) != std::string::npos) return error;
  const std::string subject = step_ ? core::NameOf(stream_, *step_) : "stream " + Quoted(stream_);
  error.message = fmt::format("{}: {}", subject, error.message);
  return error;
}

}  // namespace sluice::client
