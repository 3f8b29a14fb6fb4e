#include "core/admission/victims.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "core/admission/quotas.h"

namespace sluice::core {
namespace {

bool HasEvictable(const Buffer& buffer) {
  return std::ranges::any_of(std::views::values(buffer.shares), &Share::evictable);
}

std::vector<Buffer*> Search(State& state, Need need) {
  std::vector<std::tuple<bool, bool, Generation, Buffer*>> by_merit;
  for (auto& [generation, buffer] : state.buffers) {
    const bool offered = need == Need::kVital ? buffer.flash.sent() : buffer.OfferedForEviction();
    if (!offered || !buffer.MayLeaveMemory() || buffer.flash.lasting_from > state.on_disk ||
        !HasEvictable(buffer)) {
      continue;
    }
    // Stripes need room on nearly every node, so half a buffer is of little use. One that some
    // nodes have evicted is slow to read anyway.
    by_merit.emplace_back(buffer.flash.unwritten.empty(), buffer.evicted(), generation, &buffer);
  }
  std::ranges::sort(by_merit);
  const auto buffers = std::views::elements<3>(by_merit);
  return {buffers.begin(), buffers.end()};
}

}  // namespace

bool Victims::EvictOne(std::string_view streams) {
  if (!found_) found_ = Search(state_, need_);
  // Another need may have taken some meanwhile.
  while (!found_->empty() && !HasEvictable(*found_->back())) found_->pop_back();
  const auto first = std::find_if(found_->rbegin(), found_->rend(), [&](const Buffer* buffer) {
    return Matches(streams, buffer->stream) && HasEvictable(*buffer);
  });
  if (first == found_->rend()) return false;
  Buffer& victim = **first;
  for (const auto& [node, share] : victim.shares) {
    state_.SetShare(victim, node, {share.bytes, share.spilled, share.spilled});
  }
  victim.flash.Offer();
  state_.changes->evicted.insert(victim.generation);
  return true;
}

}  // namespace sluice::core
