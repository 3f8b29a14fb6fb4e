#include "node/upkeep/foresight.h"

namespace sluice::node {
namespace {

// It looks one step ahead, or further while that is less than this much of a node's flash. That is
// several segments, so that a spill which takes an idle device does not leave the readers waiting.
constexpr std::uint64_t kEnoughBytes = 8 * kMiB;
constexpr int kMostSteps = 64;

}  // namespace

void Foresight::Look(const core::Buffer& buffer) {
  if (buffer.state() != BufferState::kReading) return;
  Tell(buffer);
  std::uint64_t bytes = 0;
  const core::Buffer* later = steps_.After(buffer);
  for (int step = 0; later != nullptr && bytes < kEnoughBytes && step < kMostSteps; ++step) {
    if (!later->flash.sent()) break;
    bytes += later->ShareOf(self_.id()).bytes;
    Tell(*later);
    later = steps_.After(*later);
  }
}

void Foresight::Tell(const core::Buffer& buffer) {
  if (!buffer.flash.sent() || !buffer.complete() || buffer.ShareOf(self_.id()).evicted == 0 ||
      !buffer.catalog.present() || !told_.insert(buffer.generation).second) {
    return;
  }
  std::vector<FragmentId> data;
  for (const core::PlacementView placement : buffer.placements) {
    if (!placement.MayUse(self_.id())) continue;
    for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
      if (placement.nodes[index] == self_.id() &&
          index % placement.striping.width() < placement.striping.data) {
        data.push_back({buffer.generation, placement.put, index});
      }
    }
  }
  store_.ExpectReads(std::move(data));
}

}  // namespace sluice::node
