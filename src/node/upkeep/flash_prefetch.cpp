#include "node/upkeep/flash_prefetch.h"

namespace sluice::node {
namespace {

// It looks one step ahead, or further while that is less than this much of a node's flash. That is
// several segments, so that a spill which takes an idle device does not leave the readers waiting.
constexpr std::uint64_t kEnoughBytes = 8 * kMiB;
constexpr int kMostSteps = 64;

}  // namespace

void FlashPrefetch::Look(const core::StagedStep& staged) {
  if (staged.state() != BufferState::kReading) return;
  Tell(staged);
  std::uint64_t bytes = 0;
  const core::StagedStep* later = steps_.After(staged);
  for (int step = 0; later != nullptr && bytes < kEnoughBytes && step < kMostSteps; ++step) {
    if (!later->flash.sent()) break;
    bytes += later->ShareOf(self_.id()).bytes;
    Tell(*later);
    later = steps_.After(*later);
  }
}

void FlashPrefetch::Tell(const core::StagedStep& staged) {
  if (!staged.flash.sent() || !staged.complete() || staged.ShareOf(self_.id()).evicted == 0 ||
      !staged.catalog.present() || !told_.insert(staged.generation).second) {
    return;
  }
  Search search;
  if (!Advance(staged, search)) searches_.emplace(staged.generation, std::move(search));
}

void FlashPrefetch::TakeTurn() {
  if (searches_.empty()) return;
  auto& [generation, search] = *searches_.begin();
  const core::StagedStep* staged = steps_.Find(generation);
  if (staged == nullptr || !staged->catalog.present()) return Forget(generation);
  if (Advance(*staged, search)) searches_.erase(searches_.begin());
}

void FlashPrefetch::Forget(Generation generation) {
  told_.erase(generation);
  searches_.erase(generation);
}

bool FlashPrefetch::Advance(const core::StagedStep& staged, Search& search) {
  std::size_t left = kPlacedPerHeld * self_.upkeep.fragments_a_turn;
  for (; search.put < staged.contents.placements.size(); ++search.put, search.index = 0) {
    if (left == 0) return false;
    const core::PlacementView placement = staged.contents.placements[search.put];
    const std::size_t fragments = placement.MayUse(self_.id()) ? placement.nodes.size() : 0;
    for (; search.index < fragments; ++search.index, --left) {
      if (left == 0) return false;
      if (placement.nodes[search.index] == self_.id() &&
          search.index % placement.striping.width() < placement.striping.data) {
        search.found.push_back({staged.generation, placement.put, search.index});
      }
    }
    left -= std::min(left, kPlacedPerHeld);
  }
  store_.ExpectReads(std::move(search.found));
  return true;
}

}  // namespace sluice::node
