#include "node/upkeep/missing_flash.h"

#include <algorithm>

#include "core/steps/buffers.h"

namespace sluice::node {
namespace {

constexpr Duration kGiveBackPeriod = 1s;

bool IsOnlyKept(const core::Buffer& buffer) {
  return buffer.complete() && core::AllReleased(buffer);
}

}  // namespace

bool MissingFlash::MayBeNeeded() {
  if (state_.FindNode(self_.receipt()) == nullptr) return true;
  if (!newest_) newest_ = {state_.last_generation, state_.last_spill_order};
  const bool rebuilt = keeper_.Whole() && keeper_.Sound();
  return std::ranges::any_of(state_.buffers, [&](const auto& entry) {
    const core::Buffer& buffer = entry.second;
    if (buffer.generation > newest_->generation) return false;
    return (!rebuilt && buffer.ShareOf(self_.id()).bytes > 0) || AwaitsRewriting(buffer);
  });
}

bool MissingFlash::AwaitsRewriting(const core::Buffer& buffer) const {
  const core::FlashRecord& flash = buffer.flash;
  if (!flash.sent() || flash.order > newest_->spill_order) return false;
  if (flash.copies_left_on.contains(self_.id()) || state_.on_disk < buffer.moved_at) return true;
  return buffer.ShareOf(self_.id()).bytes > 0 &&
         flash.PartOf(self_.id()) != core::PartOnFlash::kSynced;
}

void MissingFlash::GiveRoomBack() {
  if (!newest_ || !reports_.Due(self_.loop.Now(), kGiveBackPeriod)) return;
  for (const auto& [generation, buffer] : state_.buffers) {
    if (generation > newest_->generation || !IsOnlyKept(buffer) || !buffer.flash.sent()) continue;
    if (buffer.ShareOf(self_.id()).resident() > 0 && store_.Count(generation) == 0) {
      proposer_.Propose(core::BufferCommand{generation, core::NoneInMemory{self_.receipt()}});
    }
  }
}

}  // namespace sluice::node
