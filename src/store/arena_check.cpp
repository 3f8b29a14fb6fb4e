#include "store/arena_check.h"

#include <algorithm>

namespace sluice::store {
namespace {

// About a millisecond's work.
constexpr std::uint64_t kStretchGranules = 4 * kMiB / kArenaGranuleBytes;

}  // namespace

ArenaCheck::ArenaCheck(FragmentIndex& index, std::uint64_t arena_bytes)
    : index_(index), granules_(Arena::GranulesIn(arena_bytes)) {}

void ArenaCheck::Start(std::span<io::Loop* const> loops, FragmentIndex::Which which) {
  which_ = which;
  next_granule_ = 0;
  if (index_.MemoryUsage().memory_used == 0) return;
  while (loops.empty() && CheckNextStretch()) {
  }
  workers_ = loops.size();
  for (io::Loop* loop : loops) Work(*loop);
}

void ArenaCheck::Work(io::Loop& loop) {
  loop.Post([this, &loop] {
    if (CheckNextStretch()) return Work(loop);
    --workers_;
  });
}

bool ArenaCheck::CheckNextStretch() {
  const std::uint64_t first = next_granule_.fetch_add(kStretchGranules);
  if (first >= granules_) return false;
  index_.Verify(Extent{static_cast<std::uint32_t>(first),
                       static_cast<std::uint32_t>(std::min(kStretchGranules, granules_ - first))},
                which_);
  return true;
}

}  // namespace sluice::store
