#include "transfer/links/lateness.h"

namespace sluice::transfer {

void LateWatch::Start() {
  if (!watching_) Arm(review_(Instant::min()));
}

// The pause before the review lets the loop read the answers that came while it was not running.
void LateWatch::Arm(std::optional<Instant> oldest) {
  watching_ = oldest.has_value();
  if (!watching_) return;
  const Duration wait = std::max<Duration>(*oldest + Patience() - loop_.Now(), 0s);
  loop_.After(wait, lifetime_.Guard([this] {
    const Instant cutoff = loop_.Now() - Patience();
    loop_.After(1ms, lifetime_.Guard([this, cutoff] { Arm(review_(cutoff)); }));
  }));
}

}  // namespace sluice::transfer
