#include "core/budget/victims.h"

#include "core/windows/quotas.h"

namespace sluice::core {

StagedStep* Victims::Find(std::string_view streams) const {
  StagedStep* partly_written = nullptr;
  for (const Generation generation : state_.evictable->InOrder()) {
    StagedStep& staged = state_.steps.at(generation);
    const bool offered = need_ == Need::kVital ? staged.flash.sent() : staged.OfferedForEviction();
    if (!offered || !staged.MayLeaveMemory() || staged.flash.lasting_from > state_.on_disk ||
        !Matches(streams, staged.stream)) {
      continue;
    }
    // Stripes need room on nearly every node, so half a step is of little use.
    if (staged.flash.unwritten.empty()) return &staged;
    if (partly_written == nullptr) partly_written = &staged;
  }
  return partly_written;
}

bool Victims::EvictOne(std::string_view streams) {
  if (exhausted_.contains(streams)) return false;
  StagedStep* const victim = Find(streams);
  if (victim == nullptr) {
    exhausted_.emplace(streams);
    return false;
  }
  for (const auto& [node, share] : victim->storage.shares) {
    state_.SetShare(*victim, node, {share.bytes, share.spilled, share.spilled});
  }
  victim->flash.Offer();
  state_.changes->evicted.insert(victim->generation);
  return true;
}

}  // namespace sluice::core
