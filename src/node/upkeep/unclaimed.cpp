#include "node/upkeep/unclaimed.h"

namespace sluice::node {
namespace {

// Outlasts the rewriting of a file to make room, and a disk that others fill for a moment.
constexpr Duration kFullPatience = 2s;

}  // namespace

bool Unclaimed::FreeMayBeUndone(Generation generation) const {
  const auto freed = state_.remembered.find(generation);
  if (freed == state_.remembered.end()) return false;
  const core::StagedStep& staged = freed->second;
  // No consumer has asked for such a step's end.
  const bool skipped = std::ranges::count(staged.holders.groups, core::Contact::kSkipped,
                                          &core::GroupProgress::contact) > 0;
  return staged.lasting() && (staged.declaration().keep_newest || skipped) &&
         state_.on_disk < state_.streams.at(staged.stream).disk.due;
}

bool Unclaimed::IsOfALoss(Generation generation) const {
  return state_.kept_files && generation <= state_.kept_files->through;
}

bool Unclaimed::Keep(Generation generation) {
  if (!IsOfALoss(generation) && !FreeMayBeUndone(generation)) return false;
  kept_.insert(generation);
  leaving_memory_[generation] = {};
  if (leaving_memory_.size() == 1) TakePartOutOfMemory(generation);
  return true;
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

bool Unclaimed::NoteFlash(bool full, Instant now) {
  full_since_ = full ? std::optional(full_since_.value_or(now)) : std::nullopt;
  return full_since_ && now - *full_since_ >= kFullPatience;
}

std::set<Generation> Unclaimed::GiveUp(bool room_is_needed) {
  std::set<Generation> given_up;
  std::erase_if(kept_, [&](Generation generation) {
    if (state_.FindStep(generation) != nullptr) return true;
    if (IsOfALoss(generation) || (!room_is_needed && FreeMayBeUndone(generation))) return false;
    given_up.insert(generation);
    return true;
  });
  return given_up;
}

}  // namespace sluice::node
