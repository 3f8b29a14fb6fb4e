#include "core/steps/prefetch.h"

namespace sluice::core {
namespace {

void ForEachPut(const State& state, std::span<const Command> commands, const auto& visit) {
  for (const Command& command : commands) {
    const auto* sent = std::get_if<StreamCommand>(&command);
    const auto* commit = sent != nullptr ? std::get_if<Commit>(&sent->action) : nullptr;
    if (commit == nullptr || !commit->layout || !commit->placement) continue;
    const StagedStep* staged = state.FindStep(commit->generation);
    if (staged != nullptr && staged->catalog.present()) {
      visit(*staged, commit->layout->digest, commit->placement->put);
    }
  }
}

}  // namespace

void PrefetchCommits(const State& state, std::span<const Command> commands) {
  ForEachPut(state, commands, [](const StagedStep& staged, const Digest& layout, PutId put) {
    staged.tiles().PrefetchBucket(layout);
    staged.contents.placements.lookups->by_id.Prefetch(static_cast<std::uint64_t>(put));
  });
  ForEachPut(state, commands, [](const StagedStep& staged, const Digest& layout, PutId /*put*/) {
    if (const auto slot = staged.tiles().PrefetchTile(layout))
      staged.lookups->by_slot.Prefetch(*slot);
  });
}

}  // namespace sluice::core
