#include "core/records/flash_record.h"

namespace sluice::core {

PartOnFlash FlashRecord::PartOf(NodeId node) const {
  if (owed.contains(node)) return PartOnFlash::kOwed;
  return !sent() || unwritten.contains(node) ? PartOnFlash::kUnwritten : PartOnFlash::kSynced;
}

void FlashRecord::Offer() {
  Check(sent(), "only a step that is sent to flash is offered for eviction");
  stage = was_whole() ? FlashStage::kSpilled : FlashStage::kSpilling;
}

void FlashRecord::NoteWhole() {
  Check(sent(), "only a step that is sent to flash gets there");
  stage = offered() ? FlashStage::kSpilled : FlashStage::kCopied;
}

void FlashRecord::NoteUnwritten(NodeId node) {
  if (sent()) unwritten.insert(node);
}

FlashRecord::Debt& FlashRecord::NoteOwed(NodeId node, LogIndex now) {
  return owed.try_emplace(node, Debt{now}).first->second;
}

void FlashRecord::ClearUnwritten(NodeId node) {
  if (unwritten.erase(node) > 0) unwritten.shrink_to_fit();
}

void FlashRecord::ClearDebt(NodeId node) {
  if (owed.erase(node) > 0) owed.shrink_to_fit();
}

void FlashRecord::ForgetNodes() {
  unwritten = {};
  owed = {};
  copies_left_on = {};
}

}  // namespace sluice::core
