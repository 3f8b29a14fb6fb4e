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
  const auto found = places_.find(name);
  if (found == places_.end()) return nullptr;
  NoteUse(found->second);
  return kept_.front().known;
}

void KnownCuts::Keep(const Digest& name, std::shared_ptr<KnownCut> known) {
  if (const auto old = places_.find(name); old != places_.end()) Forget(old->second);
  known->name = name;
  kept_.push_front({std::move(known)});
  places_[name] = kept_.begin();
  NoteUse(kept_.begin());
  if (kept_.front().known->extent != KnownCut::Extent::kWhole) return;
  std::size_t whole = 0;
  const auto surplus = std::ranges::find_if(kept_, [&](const Kept& kept) {
    return kept.known->extent == KnownCut::Extent::kWhole && ++whole > kMostCuts;
  });
  if (surplus != kept_.end()) Forget(surplus);
}

void KnownCuts::NoteUse(Place place) {
  constexpr std::uint64_t kLeastBytes = 4 * kKiB;
  kept_.splice(kept_.begin(), kept_, place);
  const KnownCut& known = *place->known;
  bytes_ -= std::exchange(place->bytes, kLeastBytes + known.cut.bytes() + known.plan_bytes);
  bytes_ += place->bytes;
  while (bytes_ > kMostBytes && kept_.size() > 1) Forget(std::prev(kept_.end()));
}

void KnownCuts::Forget(Place place) {
  bytes_ -= place->bytes;
  places_.erase(place->known->name);
  kept_.erase(place);
}

}  // namespace sluice::client
