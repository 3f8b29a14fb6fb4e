#include "port/crowd_meter.h"

#include <algorithm>

namespace sluice::port {
namespace {

// Readers that come further apart than this do not wait for each other.
constexpr Duration kLull = 100ms;
// One more stand-in joins with each batch of readers after the first. So the copies that they fetch
// add under 2% to the traffic, however small the crowd is.
constexpr std::uint64_t kLeastBatchReaders = 64;
constexpr std::uint64_t kLeastBatchBytes = 8 * kMiB;
// With room for fewer stand-ins than this, the striping has spread the get well enough,
constexpr std::uint8_t kLeastStandIns = 3;
// unless one of its reads is this much of the node's work.
constexpr double kDominantShare = 2.0 / 3;

}  // namespace

std::optional<std::uint8_t> CrowdMeter::Note(std::uint64_t read, std::uint64_t bytes,
                                             std::uint64_t reader, std::uint8_t stand_ins,
                                             Instant now) {
  const auto live = [now](const Crowd& one) {
    return one.readers > 0 && now - one.noted_at <= kLull;
  };
  auto* crowd = std::ranges::find_if(
      crowds_, [&](const Crowd& one) { return one.read == read && live(one); });
  if (crowd == crowds_.end()) {
    crowd = std::ranges::find_if(
        crowds_, [&](const Crowd& one) { return !live(one) || ShareOf(one) * kMostCrowds < 1; });
    if (crowd != crowds_.end()) *crowd = {read, bytes, 0, ~reader, asked_bytes_, now};
  }
  asked_bytes_ += bytes;
  if (crowd == crowds_.end()) return std::nullopt;
  crowd->noted_at = now;
  if (std::exchange(crowd->last_reader, reader) == reader) return std::nullopt;

  const std::uint64_t place = crowd->readers++;
  const std::uint64_t batch = place / std::max(kLeastBatchReaders, kLeastBatchBytes / bytes);
  if (batch == 0) return std::nullopt;
  if (stand_ins < kLeastStandIns) {
    if (ShareOf(*crowd) < kDominantShare) return std::nullopt;
    stand_ins = wire::kMostStandIns;
  }
  if (batch > stand_ins) return place % stand_ins;
  // The two that joined last take turns, so that each node gets one batch in all.
  if (place % 2 == 0) return batch - 1;
  return batch > 1 ? std::optional<std::uint8_t>(batch - 2) : std::nullopt;
}

double CrowdMeter::ShareOf(const Crowd& crowd) const {
  return static_cast<double>(crowd.readers * crowd.bytes) /
         static_cast<double>(asked_bytes_ - crowd.asked_before);
}

}  // namespace sluice::port
