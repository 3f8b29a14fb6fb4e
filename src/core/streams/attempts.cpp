#include "core/streams/attempts.h"

#include <algorithm>

#include "base/checksum.h"
#include "base/era.h"

namespace sluice::core {
namespace {

// More than a stream is rewound while a disk is away.
constexpr Attempt kLeastLeap = 10'000;

}  // namespace

std::span<const PastRewind> RewindsSince(const Epochs& epochs, Attempt attempt) {
  auto first = epochs.rewinds.end();
  for (Attempt reached = epochs.attempt; reached > attempt && first != epochs.rewinds.begin();) {
    reached -= 1 + (--first)->leapt;
  }
  return {first, epochs.rewinds.end()};
}

Attempt AttemptBegunBy(const Epochs& epochs, const PastRewind& rewind) {
  Attempt attempt = epochs.attempt;
  for (auto later = epochs.rewinds.rbegin(); &*later != &rewind; ++later) {
    attempt -= 1 + later->leapt;
  }
  return attempt;
}

Attempt AttemptEndedBy(const Epochs& epochs, const PastRewind& rewind) {
  return AttemptBegunBy(epochs, rewind) - 1 - rewind.leapt;
}

Epoch PastLeap(const Epochs& epochs, Epoch heard) {
  if (EraOf(heard) != epochs.era) return heard;
  const std::span<const PastRewind> since = RewindsSince(epochs, AttemptOf(heard));
  if (since.empty() || AttemptOf(heard) <= AttemptEndedBy(epochs, since.front())) return heard;
  return epochs.era + AttemptBegunBy(epochs, since.front());
}

Attempt NextAttempt(const Epochs& epochs, const Rewind& rewind) {
  const bool has_room = epochs.attempt < kAttemptsPerEra - 4 * kLeastLeap;
  if (!epochs.may_lack_later || !rewind.may_leap || !has_room) return epochs.attempt + 1;
  // What is lost may have leapt from here too, in another era.
  return epochs.attempt + kLeastLeap + HashOf(epochs.era, epochs.attempt) % kLeastLeap;
}

Attempt AttemptAfter(const Epochs& epochs, Attempt ended, const Rewind& rewind) {
  const auto own = std::ranges::find(epochs.rewinds, rewind.token, &PastRewind::token);
  if (rewind.token != Token{} && own != epochs.rewinds.end()) return AttemptBegunBy(epochs, *own);
  const std::span<const PastRewind> since = RewindsSince(epochs, ended);
  return since.empty() ? epochs.attempt : AttemptBegunBy(epochs, since.front());
}

Attempt LastCommonAttempt(const Epochs& one, const Epochs& other) {
  // A rewind that stands for forgotten ones cannot be compared.
  const auto known_from = [](const Epochs& epochs) {
    const bool knows_all = epochs.rewinds.empty() || AttemptEndedBy(epochs, epochs.rewinds[0]) == 0;
    return knows_all ? 0 : AttemptBegunBy(epochs, epochs.rewinds[0]);
  };
  const Attempt from = std::max(known_from(one), known_from(other));
  const auto are_alike = [](const PastRewind& left, const PastRewind& right) {
    return left.first == right.first && left.kind == right.kind && left.leapt == right.leapt;
  };
  const std::span<const PastRewind> own = RewindsSince(one, from);
  const auto parted = std::ranges::mismatch(own, RewindsSince(other, from), are_alike).in1;
  return std::min(parted == own.end() ? one.attempt : AttemptEndedBy(one, *parted), other.attempt);
}

}  // namespace sluice::core
