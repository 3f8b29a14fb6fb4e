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
// A read that is less of the node's work than this is one of several that the striping has spread.
constexpr double kDominantShare = 2.0 / 3;
// Spreading those further costs every reader many new connections. It pays only if there is room
// for this many stand-ins, and the crowd outlasts this many more batches.
constexpr std::uint8_t kLeastStandIns = 3;
constexpr std::uint64_t kBatchesOfGrace = 3;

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
  std::uint64_t batch = place / std::max(kLeastBatchReaders, kLeastBatchBytes / bytes);
  if (ShareOf(*crowd) < kDominantShare) {
    if (stand_ins < kLeastStandIns) return std::nullopt;
    batch -= std::min(batch, kBatchesOfGrace);
  } else if (stand_ins < kLeastStandIns) {
    stand_ins = wire::kMostStandIns;
  }
  if (batch == 0) return std::nullopt;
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
