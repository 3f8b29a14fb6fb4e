#include "core/streams/attempts.h"

#include <algorithm>

namespace sluice::core {

std::span<const PastRewind> RewindsSince(const Epochs& epochs, Attempt attempt) {
  auto first = epochs.rewinds.end();
  for (Attempt reached = epochs.attempt; reached > attempt && first != epochs.rewinds.begin();) {
    --reached;
    --first;
  }
  return {first, epochs.rewinds.end()};
}

Attempt AttemptBegunBy(const Epochs& epochs, const PastRewind& rewind) {
  Attempt attempt = epochs.attempt;
  for (auto later = epochs.rewinds.rbegin(); &*later != &rewind; ++later) {
    --attempt;
  }
  return attempt;
}

Attempt AttemptEndedBy(const Epochs& epochs, const PastRewind& rewind) {
  return AttemptBegunBy(epochs, rewind) - 1;
}

Attempt LastCommonAttempt(const Epochs& one, const Epochs& other) {
  // A rewind that stands for forgotten ones cannot be compared.
  const auto known_from = [](const Epochs& epochs) {
    const bool knows_all = epochs.rewinds.empty() || AttemptEndedBy(epochs, epochs.rewinds[0]) == 0;
    return knows_all ? 0 : AttemptBegunBy(epochs, epochs.rewinds[0]);
  };
  const Attempt from = std::max(known_from(one), known_from(other));
  const auto are_alike = [](const PastRewind& left, const PastRewind& right) {
    return left.first == right.first && left.kind == right.kind;
  };
  const std::span<const PastRewind> own = RewindsSince(one, from);
  const auto parted = std::ranges::mismatch(own, RewindsSince(other, from), are_alike).in1;
  return std::min(parted == own.end() ? one.attempt : AttemptEndedBy(one, *parted), other.attempt);
}

}  // namespace sluice::core
