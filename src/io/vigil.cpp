#include "io/vigil.h"

#include <algorithm>
#include <utility>

namespace sluice::io {
namespace {

// A watcher that is always on time has a core to spare, so it does not wait for ever for a thread
// that has none.
constexpr int kLeniencyToRunnable = 16;

}  // namespace

void Vigil::Heard(Instant now) {
  heard_at_ = looked_at_ = now;
  silence_ = {};
  sighted_ = 0;
}

Duration Vigil::Look(Neighbours& neighbours, Neighbours::Thread thread, Instant now) {
  Duration more = std::min(now - std::exchange(looked_at_, now), period_);
  if (now - heard_at_ < period_) return silence_ += more;
  const Sighting sighting = neighbours.Sight(thread);
  if (sighting.state == Sighting::State::kHalted) return Duration::max();
  if (sighting.state == Sighting::State::kRunnable) {
    // One that has had the core spent it on something else.
    const Duration spent = sighted_ == thread ? sighting.cpu_time - cpu_time_ : Duration();
    more = std::clamp(spent, more / kLeniencyToRunnable, more);
  }
  sighted_ = sighting.state == Sighting::State::kUnknown ? 0 : thread;
  cpu_time_ = sighting.cpu_time;
  return silence_ += more;
}

}  // namespace sluice::io
