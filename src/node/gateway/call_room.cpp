#include "node/gateway/call_room.h"

namespace sluice::node {
namespace {

// So much is within what every call is allowed.
constexpr std::size_t kUncountedBytes = 512;

std::size_t HeapOf(const core::Layout& layout) {
  std::size_t bytes = layout.capacity() * sizeof(core::Patch);
  for (const core::Patch& patch : layout) {
    bytes += (patch.box.start.size() + patch.box.count.size()) * sizeof(Dims::value_type);
  }
  return bytes;
}

std::size_t HeapOf(const std::set<Step>& steps) {
  constexpr std::size_t kTreeNodeBytes = 48;
  return steps.size() * kTreeNodeBytes;
}

// The intake and the courier count what puts and commands bring.
std::size_t KeptBy(const wire::Request::What& request) {
  if (const auto* open = std::get_if<wire::Open>(&request)) {
    return HeapOf(open->expected) + HeapOf(open->known_incomplete) + HeapOf(open->dropped) +
           (open->next_after ? HeapOf(*open->next_after) : 0) +
           (open->seen_marks ? open->seen_marks->capacity() * sizeof(Step) : 0);
  }
  if (const auto* locate = std::get_if<wire::Locate>(&request)) {
    return HeapOf(locate->wanted) + locate->past_layouts.capacity() * sizeof(Digest);
  }
  const auto* inspect = std::get_if<wire::Inspect>(&request);
  return inspect != nullptr ? HeapOf(inspect->wanted) : 0;
}

}  // namespace

CallRoom::Place CallRoom::Take(wire::Request::What& request) {
  std::size_t bytes = KeptBy(request);
  auto* const open = std::get_if<wire::Open>(&request);
  if (open != nullptr && bytes > kUncountedBytes && held_bytes_ + bytes > most_bytes_ / 2) {
    open->expected = core::Layout();
    bytes = KeptBy(request);
  }
  if (bytes <= kUncountedBytes) return {};
  const bool fits = held_bytes_ < most_bytes_;
  held_bytes_ += bytes;
  return {.held = {this, [this, bytes](const void* /*room*/) { held_bytes_ -= bytes; }},
          .may_wait = held_bytes_ <= most_bytes_ / 4 * 3,
          .fits = fits};
}

}  // namespace sluice::node
