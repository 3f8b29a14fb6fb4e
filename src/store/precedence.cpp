#include "store/precedence.h"

#include <algorithm>

namespace sluice::store {
namespace {

// Puts of smaller fragments do not fill a link, and a stream of them may never pause.
constexpr std::uint64_t kLeastBurstFragmentBytes = 16 * kKiB;
// With no fragment for this long, there is a pause.
constexpr Duration kLeastPause = 25ms;
// A pause makes up for so many times its length.
constexpr int kWorthOfPause = 2;
constexpr Duration kMostOwed = 2 * Precedence::kMostPatience;
constexpr Duration kNotingPeriod = 1ms;

}  // namespace

void Precedence::NoteFragment(std::uint64_t bytes, Instant now) {
  Instant last = noted_at_.load(std::memory_order_relaxed);
  if (bytes < kLeastBurstFragmentBytes || last > now - kNotingPeriod) return;
  if (!noted_at_.compare_exchange_strong(last, now)) return;
  const Duration gap = now - std::max(last, now - kMostOwed);
  const Duration busy = std::min(gap, kLeastPause);
  owed_ = std::clamp<Duration>(owed_.load() + busy - kWorthOfPause * (gap - busy), 0s, kMostOwed);
}

std::optional<Duration> Precedence::Owed(Instant now) const {
  if (noted_at_.load(std::memory_order_relaxed) <= now - kLeastPause) return std::nullopt;
  return owed_.load(std::memory_order_relaxed);
}

}  // namespace sluice::store
