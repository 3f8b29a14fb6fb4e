#include "core/admission/victims.h"

#include "core/admission/quotas.h"

namespace sluice::core {

Buffer* Victims::Find(std::string_view streams) const {
  Buffer* partly_written = nullptr;
  for (const Generation generation : state_.evictable->InOrder()) {
    Buffer& buffer = state_.buffers.at(generation);
    const bool offered = need_ == Need::kVital ? buffer.flash.sent() : buffer.OfferedForEviction();
    if (!offered || !buffer.MayLeaveMemory() || buffer.flash.lasting_from > state_.on_disk ||
        !Matches(streams, buffer.stream)) {
      continue;
    }
    // Stripes need room on nearly every node, so half a buffer is of little use.
    if (buffer.flash.unwritten.empty()) return &buffer;
    if (partly_written == nullptr) partly_written = &buffer;
  }
  return partly_written;
}

bool Victims::EvictOne(std::string_view streams) {
  if (exhausted_.contains(streams)) return false;
  Buffer* const victim = Find(streams);
  if (victim == nullptr) {
    exhausted_.emplace(streams);
    return false;
  }
  for (const auto& [node, share] : victim->shares) {
    state_.SetShare(*victim, node, {share.bytes, share.spilled, share.spilled});
  }
  victim->flash.Offer();
  state_.changes->evicted.insert(victim->generation);
  return true;
}

}  // namespace sluice::core
