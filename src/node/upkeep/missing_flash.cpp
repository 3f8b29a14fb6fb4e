#include "node/upkeep/missing_flash.h"

#include <algorithm>

namespace sluice::node {
namespace {

constexpr Duration kGiveBackPeriod = 1s;

bool IsOnlyKept(const core::StagedStep& staged) {
  return staged.complete() && core::AllReleased(staged);
}

}  // namespace

bool MissingFlash::MayBeNeeded() {
  if (state_.FindNode(self_.receipt()) == nullptr) return true;
  if (!newest_) newest_ = {state_.last_generation, state_.last_spill_order};
  const bool rebuilt = keeper_.Whole() && keeper_.Sound();
  return std::ranges::any_of(state_.steps, [&](const auto& entry) {
    const core::StagedStep& staged = entry.second;
    if (staged.generation > newest_->generation) return false;
    return (!rebuilt && staged.ShareOf(self_.id()).bytes > 0) || AwaitsRewriting(staged);
  });
}

bool MissingFlash::AwaitsRewriting(const core::StagedStep& staged) const {
  const core::FlashRecord& flash = staged.flash;
  if (!flash.sent() || flash.order > newest_->spill_order) return false;
  if (flash.copies_left_on.contains(self_.id()) || state_.on_disk < staged.storage.moved_at)
    return true;
  return staged.ShareOf(self_.id()).bytes > 0 &&
         flash.PartOf(self_.id()) != core::PartOnFlash::kSynced;
}

void MissingFlash::GiveRoomBack() {
  if (!newest_ || !reports_.Due(self_.loop.Now(), kGiveBackPeriod)) return;
  for (const auto& [generation, staged] : state_.steps) {
    if (generation > newest_->generation || !IsOnlyKept(staged) || !staged.flash.sent()) continue;
    if (staged.ShareOf(self_.id()).resident() > 0 && store_.Count(generation) == 0) {
      proposer_.Propose(core::StepCommand{generation, core::NoneInMemory{self_.receipt()}});
    }
  }
}

}  // namespace sluice::node
