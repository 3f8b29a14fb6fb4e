// Release 0.3.0 kept a step's place on flash in flags, and in its shares' sums of bytes.
#include "core/budget/reckoning.h"
#include "migration/rules.h"

namespace sluice::migration {
namespace {

void NameStage(const old::core::Buffer& was, core::FlashRecord& flash) {
  if (was.needs_left_copies) flash.left_copies = core::LeftCopies::kNeeded;
  if (was.spill_order == 0) return;
  flash.stage = was.stays_in_memory ? core::FlashStage::kCopying : core::FlashStage::kSpilling;
  if (was.reached_flash) flash.NoteWhole();
  // Where the sums are wrong, the node finds that out and says so.
  for (const auto& [node, share] : was.shares) {
    if (share.spilled < share.bytes) flash.NoteUnwritten(node);
  }
}

}  // namespace

void NameFlashStages(const old::core::State& was, core::State& state) {
  for (const auto& [generation, old_step] : was.remembered) {
    NameStage(old_step,
              state.remembered.at(Generation{static_cast<std::uint64_t>(generation)}).flash);
  }
  for (const auto& [generation, old_step] : was.buffers) {
    core::StagedStep& staged = state.steps.at(Generation{static_cast<std::uint64_t>(generation)});
    NameStage(old_step, staged.flash);
    state.CountFlashDue(staged);
    if (!staged.flash.unwritten.empty()) core::ReckonStep(state, staged);
  }
}

}  // namespace sluice::migration
