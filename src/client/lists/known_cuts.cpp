#include "client/lists/known_cuts.h"

#include <algorithm>

namespace sluice::client {

void KnownCut::NoteBoxes(std::span<const core::Patch> boxes) {
  with_boxes.resize(cut.schema().declaration().arrays.size());
  for (const core::Patch& patch : boxes) {
    std::fill_n(with_boxes.begin() + patch.first_array,
                std::min<std::size_t>(patch.arrays, with_boxes.size() - patch.first_array), true);
  }
}

std::shared_ptr<const Routes> KnownCut::Find(const Digest& key) {
  const std::scoped_lock lock(plans_mutex);
  const auto found = plans.find(key);
  return found != plans.end() ? found->second : nullptr;
}

void KnownCut::Keep(const Digest& key, const std::shared_ptr<const Routes>& plan) {
  const std::scoped_lock lock(plans_mutex);
  // A cut that is past the limit by itself would otherwise be planned anew for every get.
  const std::uint64_t own = cut.bytes() < KnownCuts::kMostBytes ? cut.bytes() : 0;
  if (own + plan_bytes + plan->bytes > KnownCuts::kMostBytes) {
    plans.clear();
    plan_bytes = 0;
  }
  if (plans.emplace(key, plan).second) plan_bytes += plan->bytes;
}

std::shared_ptr<KnownCut> KnownCuts::Find(const Digest& name) {
  const auto found = std::ranges::find(kept_, name, &Named::first);
  if (found == kept_.end()) return nullptr;
  kept_.splice(kept_.begin(), kept_, found);
  Trim();
  return found->second;
}

void KnownCuts::Keep(const Digest& name, std::shared_ptr<KnownCut> known) {
  kept_.remove_if([&](const Named& kept) { return kept.first == name; });
  kept_.emplace_front(name, std::move(known));
  Trim();
}

void KnownCuts::Trim() {
  std::uint64_t bytes = 0;
  std::size_t cuts = 0;
  std::size_t excerpts = 0;
  kept_.remove_if([&](const Named& kept) {
    bytes += kept.second->cut.bytes() + kept.second->plan_bytes;
    const bool is_whole = kept.second->extent == KnownCut::Extent::kWhole;
    const bool is_surplus = is_whole ? ++cuts > kMostCuts : ++excerpts > kMostExcerpts;
    return is_surplus || (cuts + excerpts > 1 && bytes > kMostBytes);
  });
}

}  // namespace sluice::client
