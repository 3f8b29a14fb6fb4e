// Timeouts, spilling and repair, as the leader and the nodes report them.
#include <algorithm>

#include "migration/v2/core/admission/room.h"
#include "migration/v2/core/membership/membership.h"
#include "migration/v2/core/rules.h"
#include "migration/v2/core/steps/buffers.h"

namespace sluice::migration::v2 {
namespace {

constexpr std::size_t kSpareFences = 8;

bool HasFlashFor(const State& state, NodeId node, std::uint64_t bytes) {
  for (const auto& [generation, buffer] : state.buffers) {
    if (buffer.spill_order != 0) bytes += buffer.ShareOf(node).bytes;
  }
  return bytes <= UsableFlash(state.nodes[node]);
}

}  // namespace

void Apply(State& state, Buffer& buffer, const Expire& expire) {
  if (buffer.complete() || buffer.progress != expire.progress) return;
  buffer.expired = true;
  state.Touch(buffer);
  FreeIfReleased(state, buffer);
}

void Apply(State& state, Buffer& buffer, const EndPins& end) {
  std::erase_if(buffer.pins, [&](const auto& pin) { return pin.second.session == end.session; });
  state.Reckon(buffer);
  state.Touch(buffer);
}

void Apply(State& state, Buffer& buffer, const StartSpill& /*start*/) {
  Apply(state, buffer, CopyAhead{});
  buffer.stays_in_memory = false;
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const CopyAhead& /*copy*/) {
  if (buffer.spill_order != 0) return;
  buffer.stays_in_memory = true;
  buffer.spill_order = ++state.last_spill_order;
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);
}

void Apply(State& state, Buffer& buffer, const Spilled& spilled) {
  const Share share = buffer.ShareOf(spilled.node.node);
  if (state.FindNode(spilled.node) == nullptr || share.bytes != spilled.bytes) return;
  state.SetShare(buffer, spilled.node.node, {share.bytes, share.bytes, share.evicted});
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const Adopt& adopt) {
  const std::optional<PlacementView> found = buffer.placements.Find(adopt.put);
  if (!found || state.FindNode(adopt.node) == nullptr || adopt.map_version != state.map_version) {
    return;
  }
  const PlacementView& placement = *found;
  if (adopt.fragment >= placement.nodes.size() || !Misplaced(state, placement, adopt.fragment) ||
      !CanAdopt(state, placement, adopt.fragment, adopt.node.node)) {
    return;
  }
  const NodeId from = placement.nodes[adopt.fragment];
  buffer.placements.Move(adopt.put, adopt.fragment, adopt.node.node);
  buffer.moved_at = state.index;
  const std::uint64_t bytes = StoredBytes(placement.striping.Length(adopt.fragment));

  const Share left = buffer.ShareOf(from);
  const std::uint64_t rest = left.bytes - std::min(left.bytes, bytes);
  state.SetShare(buffer, from, {rest, std::min(left.spilled, rest), std::min(left.evicted, rest)});
  // What was evicted has no memory waiting for it: its new node passes it on to flash, if it can.
  const bool passes_on = HasFlashFor(state, adopt.node.node, bytes);
  const std::uint64_t evicted = passes_on ? left.evicted - std::min(left.evicted, rest) : 0;
  const Share taken = buffer.ShareOf(adopt.node.node);
  state.SetShare(buffer, adopt.node.node,
                 {taken.bytes + bytes, taken.spilled + evicted, taken.evicted + evicted});
  if (buffer.lasting()) state.disk_due = state.index;
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const Fence& fence) {
  if (buffer.complete() || buffer.placements.Has(fence.put)) return;
  // Ranks may retry without end. Fencing all at once costs each of them one more attempt at most,
  // which leaves room in the list for them to succeed.
  if (buffer.fenced.size() >= kSpareFences + 3 * buffer.sealed.members.size()) {
    buffer.fenced.clear();
    buffer.all_fenced_at = state.index;
  }
  buffer.fenced.insert(fence.put);
  state.Reckon(buffer);
  state.changes->buffers.insert(buffer.generation);
}

// What is left stays readable, and so keeps its room. But it can now be spilled and evicted like
// any other step, since no node waits for the rest.
void Apply(State& state, Buffer& buffer, const WriteOff& loss) {
  if (state.FindNode(loss.node) == nullptr || buffer.moved_at > loss.as_of) return;
  buffer.lost = true;
  const Share share = buffer.ShareOf(loss.node.node);
  if (share.bytes == loss.share_bytes && loss.left_bytes <= buffer.stored_bytes) {
    const std::uint64_t left = loss.left_bytes;
    state.SetShare(buffer, loss.node.node,
                   {left, std::min(share.spilled, left), std::min(share.evicted, left)});
  }
  state.Reckon(buffer);
  state.Touch(buffer);
}

}  // namespace sluice::migration::v2
