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
  Search search;
  if (!Advance(buffer, search)) searches_.emplace(buffer.generation, std::move(search));
}

void Foresight::TakeTurn() {
  if (searches_.empty()) return;
  auto& [generation, search] = *searches_.begin();
  const core::Buffer* buffer = steps_.Find(generation);
  if (buffer == nullptr || !buffer->catalog.present()) return Forget(generation);
  if (Advance(*buffer, search)) searches_.erase(searches_.begin());
}

void Foresight::Forget(Generation generation) {
  told_.erase(generation);
  searches_.erase(generation);
}

bool Foresight::Advance(const core::Buffer& buffer, Search& search) {
  std::size_t left = kPlacedPerHeld * self_.upkeep.fragments_a_turn;
  for (; search.put < buffer.puts.size(); ++search.put, search.index = 0) {
    if (left == 0) return false;
    const core::PlacementView placement = buffer.placements[search.put];
    const std::size_t fragments = placement.MayUse(self_.id()) ? placement.nodes.size() : 0;
    for (; search.index < fragments; ++search.index, --left) {
      if (left == 0) return false;
      if (placement.nodes[search.index] == self_.id() &&
          search.index % placement.striping.width() < placement.striping.data) {
        search.found.push_back({buffer.generation, placement.put, search.index});
      }
    }
    left -= std::min(left, kPlacedPerHeld);
  }
  store_.ExpectReads(std::move(search.found));
  return true;
}

}  // namespace sluice::node
