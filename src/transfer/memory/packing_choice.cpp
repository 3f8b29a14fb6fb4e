#include "transfer/memory/packing_choice.h"

#include <algorithm>

namespace sluice::transfer {
namespace {

// Nothing is packed below the first, and everything above the second. Flow control aims for 5 ms or
// more, so it lets further ranks work before any of them goes back to raw fragments.
constexpr Duration kShortQueue = 600us;
constexpr Duration kLongQueue = 1600us;
constexpr int kAnswersAveraged = 16;

// After each so many misses, one more fragment is passed over between tries.
constexpr std::uint32_t kMissesPerPass = 4;
constexpr std::uint32_t kMostPasses = 31;

}  // namespace

void PackingChoice::NoteQueued(Duration queued) {
  queued = std::min(queued, 4 * kLongQueue);  // One pause of a node says nothing of the link.
  const Duration before = queued_.value_or(queued);
  queued_ = before + (queued - before) / kAnswersAveraged;
}

double PackingChoice::ShareFor(Packing packing) const {
  if (packing != Packing::kForSpeed) return packing == Packing::kNever ? 0 : 1;
  const std::chrono::duration<double> above = queued_.value_or(0s) - kShortQueue;
  return std::clamp(above / (kLongQueue - kShortQueue), 0.0, 1.0);
}

bool PackingChoice::TryNext(Packing packing) {
  if (packing == Packing::kAlways) return true;
  owed_ += ShareFor(packing);
  if (owed_ < 1) return false;
  owed_ -= 1;
  return passed_++ >= misses_ / kMissesPerPass;
}

void PackingChoice::NoteTried(bool packed) {
  passed_ = 0;
  misses_ = packed ? 0 : std::min(misses_ + 1, kMostPasses * kMissesPerPass);
}

bool PackingChoice::Active(Packing packing) const {
  return packing == Packing::kAlways || (ShareFor(packing) > 0 && misses_ < kMissesPerPass);
}

}  // namespace sluice::transfer
