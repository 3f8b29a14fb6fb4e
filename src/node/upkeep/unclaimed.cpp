#include "node/upkeep/unclaimed.h"

#include "core/cluster/disk_copies.h"

namespace sluice::node {

bool Unclaimed::KeepEnded(Generation generation) {
  return Keep(generation, {.until = state_.disk_due, .was_ended = true});
}

bool Unclaimed::KeepFound(Generation generation) {
  const auto kept = kept_.find(generation);
  return Keep(generation, kept != kept_.end() ? kept->second : Stay{.until = state_.disk_due});
}

// The ledger may have gone back to another history since.
bool Unclaimed::EndMayBeUndone(const Stay& stay) const {
  return !core::MayAcknowledge(state_, std::min(stay.until, state_.disk_due));
}

bool Unclaimed::IsOfALoss(Generation generation, const Stay& stay) const {
  return !stay.was_ended && state_.kept_files && generation <= state_.kept_files->through;
}

bool Unclaimed::Keep(Generation generation, Stay stay) {
  if (!IsOfALoss(generation, stay) && !(EndMayBeUndone(stay) && store_.AnyOnFlash(generation))) {
    return false;
  }
  kept_[generation] = stay;
  leaving_memory_[generation] = {};
  if (leaving_memory_.size() == 1) TakePartOutOfMemory(generation);
  return true;
}

void Unclaimed::TakeOutOfMemory(Generation generation) {
  leaving_memory_[generation] = {};
  while (leaving_memory_.contains(generation)) TakePartOutOfMemory(generation);
}

void Unclaimed::TakeTurn() {
  std::erase_if(leaving_memory_, [this](const auto& leaving) {
    return !kept_.contains(leaving.first) || state_.FindStep(leaving.first) != nullptr;
  });
  if (!leaving_memory_.empty()) TakePartOutOfMemory(leaving_memory_.begin()->first);
}

void Unclaimed::TakePartOutOfMemory(Generation generation) {
  std::vector<store::HeldFragment> part;
  store::WalkCursor& cursor = leaving_memory_.at(generation);
  const store::Walked walked =
      store_.Walk(generation, cursor, fragments_a_turn_,
                  [&](const store::HeldFragment& fragment) { part.push_back(fragment); });
  for (const store::HeldFragment& fragment : part) {
    if (!fragment.on_flash && !fragment.shadowed) {
      store_.Drop(fragment.id);
    } else if (fragment.in_memory) {
      store_.Trim(fragment.id);
    }
  }
  if (walked == store::Walked::kLostItsPlace) cursor = {};
  if (walked == store::Walked::kToTheEnd) leaving_memory_.erase(generation);
}

std::set<Generation> Unclaimed::GiveUp() {
  std::set<Generation> given_up;
  std::erase_if(kept_, [&](const auto& kept) {
    const auto& [generation, stay] = kept;
    if (state_.FindStep(generation) != nullptr) return true;
    if (IsOfALoss(generation, stay) || EndMayBeUndone(stay)) return false;
    given_up.insert(generation);
    return true;
  });
  return given_up;
}

}  // namespace sluice::node
