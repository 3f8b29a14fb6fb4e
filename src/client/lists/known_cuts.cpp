#include "client/lists/known_cuts.h"

#include <algorithm>

namespace sluice::client {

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
  std::size_t count = 0;
  kept_.remove_if([&](const Named& kept) {
    bytes += kept.second->cut.bytes() + kept.second->plan_bytes;
    ++count;
    return count > kMostCuts || (count > 1 && bytes > kMostBytes);
  });
}

}  // namespace sluice::client
