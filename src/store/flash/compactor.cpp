#include "store/flash/compactor.h"

#include <algorithm>
#include <tuple>

namespace sluice::store {
namespace {

constexpr double kMuchWaste = 1.0 / 2;
constexpr double kLeastWaste = 1.0 / 16;
// Readers who work through a backlog will often have freed the rest of the segment by then.
constexpr Duration kDelay = 2s;

}  // namespace

std::optional<Instant> Compactor::DueAt(Instant now, bool room_is_short) {
  for (const auto& [segment, live_bytes] : index_.TakeThinnedSegments()) {
    waste_.erase(segment);
    if (live_bytes == 0) continue;
    const double waste = 1 - static_cast<double>(SegmentBytesFor(live_bytes)) /
                                 static_cast<double>(files_.BytesOf(segment));
    if (waste >= kLeastWaste) waste_.emplace(segment, Waste{waste});
    if (waste >= kMuchWaste) due_at_ = due_at_.value_or(now + kDelay);
  }
  if (waste_.empty()) due_at_.reset();
  if (waste_.empty() || !(room_is_short || due_at_)) return std::nullopt;
  return std::max(room_is_short ? now : *due_at_, backoff_.ready_at());
}

void Compactor::Compact(Instant now, bool room_is_short) {
  const auto worthwhile = [&](const Waste& waste) {
    return room_is_short || waste.part >= kMuchWaste;
  };
  const auto worst = std::ranges::max_element(waste_, {}, [&](const auto& entry) {
    return std::tuple(worthwhile(entry.second), -entry.second.failures, entry.second.part);
  });
  if (!worthwhile(worst->second)) return due_at_.reset();
  const bool rewritten = files_.Rewrite(worst->first);
  backoff_.Note(rewritten, now);
  if (rewritten) {
    waste_.erase(worst);
  } else {
    ++worst->second.failures;
  }
}

}  // namespace sluice::store
