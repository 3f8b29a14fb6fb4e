// The pins of opens that wait for steps which nobody has declared. Each takes effect with its
// step's declaration, so that a step which is complete moments later need not wait for a round of
// the log.
//
// They only save time. Any may be dropped, since a gateway pins again if it finds no pin.
#pragma once

#include <optional>
#include <vector>

#include "core/records/state.h"

namespace sluice::core {

[[nodiscard]] bool MayPinEarly(const State& state, const Stream& stream, const Consumer& consumer);
// The step that follows the last two at their distance, if the stream remembers them.
[[nodiscard]] std::optional<Step> LikelyNextStep(const Stream& stream);

// Whether the pin may be a late copy of an early one that has ended.
[[nodiscard]] bool MayHaveEnded(const Stream& stream, const Pin& pin);
void KeepEarlyPin(const State& state, Stream& stream, const Pin& pin);
void EndEarlyPin(Stream& stream, const Pin& pin, LogIndex now);
// Those of a step that has just been declared, as ordinary pins.
[[nodiscard]] std::vector<Pin> TakeEarlyPins(Stream& stream, Step step);

}  // namespace sluice::core
