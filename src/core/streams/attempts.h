// How a stream's rewinds number its attempts.
#pragma once

#include <span>

#include "core/records/stream.h"

namespace sluice::core {

// Oldest first. The first of all may stand for earlier ones too.
[[nodiscard]] std::span<const PastRewind> RewindsSince(const Epochs& epochs, Attempt attempt);
// These two take one of `epochs.rewinds`.
[[nodiscard]] Attempt AttemptBegunBy(const Epochs& epochs, const PastRewind& rewind);
[[nodiscard]] Attempt AttemptEndedBy(const Epochs& epochs, const PastRewind& rewind);

// The last that two records of one stream have both reached, by the same rewinds.
[[nodiscard]] Attempt LastCommonAttempt(const Epochs& one, const Epochs& other);

}  // namespace sluice::core
