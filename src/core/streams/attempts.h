// How a stream's rewinds number its attempts.
//
// Each begins the next. But a script knows its attempt only by number, and the entries that a
// ledger lacks may have given out any of the next ones. So the first rewind after such a loss leaps
// past those, if its caller allows it. See journal/attempts-leap.md.
#pragma once

#include <span>

#include "core/records/stream.h"

namespace sluice::core {

// Oldest first. The first of all may stand for earlier ones too.
[[nodiscard]] std::span<const PastRewind> RewindsSince(const Epochs& epochs, Attempt attempt);
// These two take one of `epochs.rewinds`.
[[nodiscard]] Attempt AttemptBegunBy(const Epochs& epochs, const PastRewind& rewind);
[[nodiscard]] Attempt AttemptEndedBy(const Epochs& epochs, const PastRewind& rewind);

// A reader adds one to its epoch for each rewind that it hears of. Where that gives a number which
// the rewind passed over, it stands for the one that the rewind began.
[[nodiscard]] Epoch PastLeap(const Epochs& epochs, Epoch heard);

// The one that the rewind is about to begin.
[[nodiscard]] Attempt NextAttempt(const Epochs& epochs, const Rewind& rewind);
// The one that it has begun, by ending `ended` or before this repeat of it.
[[nodiscard]] Attempt AttemptAfter(const Epochs& epochs, Attempt ended, const Rewind& rewind);

// The last that two records of one stream have both reached, by the same rewinds.
[[nodiscard]] Attempt LastCommonAttempt(const Epochs& one, const Epochs& other);

}  // namespace sluice::core
