// Timeouts, spilling and repair.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

bool HasFlashFor(const State& state, NodeId node, std::uint64_t bytes) {
  for (const Buffer& buffer : std::views::values(state.buffers)) {
    if (buffer.spill_order != 0) bytes += buffer.ShareOf(node).bytes;
  }
  return bytes <= state.nodes[node].info.flash_bytes / 10 * 9;
}

}  // namespace

void Apply(State& state, Buffer& buffer, const Expire& expire) {
  if (buffer.complete() || buffer.progress != expire.progress) return;
  buffer.expired = true;
  state.changes->room = true;
  FreeIfReleased(state, buffer);
}

void Apply(State& state, Buffer& buffer, const EndPins& end) {
  std::erase_if(buffer.pins, [&](const auto& pin) { return pin.second.session == end.session; });
  Reckon(state, buffer);
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const StartSpill& /*start*/) {
  if (buffer.spill_order == 0) buffer.spill_order = ++state.last_spill_order;
}

void Apply(State& state, Buffer& buffer, const Spilled& spilled) {
  const Share share = buffer.ShareOf(spilled.node.node);
  if (FindNode(state, spilled.node) == nullptr || share.bytes != spilled.bytes) return;
  SetShare(state, buffer, spilled.node.node, {share.bytes, share.bytes, share.evicted});
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const Adopt& adopt) {
  if (!buffer.lookups->by_id.contains(adopt.put) || FindNode(state, adopt.node) == nullptr ||
      adopt.map_version != state.map_version) {
    return;
  }
  const auto& [put, striping, first_node] = buffer.placed[buffer.lookups->by_id.at(adopt.put)];
  if (adopt.fragment >= FragmentsOf(striping)) return;
  const std::size_t width = striping.data + striping.parity;
  const std::size_t column = adopt.fragment % width;
  const std::span stripe =
      std::span(buffer.fragment_nodes).subspan(first_node + adopt.fragment - column, width);
  const NodeId from = stripe[column];
  const NodeId to = adopt.node.node;
  if (from == kNoNode || MayHold(state, from, stripe.first(column)) ||
      !MayHold(state, to, stripe.first(column)) ||
      !MayHold(state, to, stripe.subspan(column + 1))) {
    return;
  }
  stripe[column] = to;
  const std::uint64_t bytes = StoredBytesOf(striping, adopt.fragment);
  const Share left = buffer.ShareOf(from);
  const std::uint64_t rest = left.bytes - bytes;
  SetShare(state, buffer, from, {rest, std::min(left.spilled, rest), std::min(left.evicted, rest)});
  const std::uint64_t evicted =
      HasFlashFor(state, to, bytes) ? left.evicted - std::min(left.evicted, rest) : 0;
  const Share taken = buffer.ShareOf(to);
  SetShare(state, buffer, to,
           {taken.bytes + bytes, taken.spilled + evicted, taken.evicted + evicted});
  Reckon(state, buffer);
  state.changes->room = true;
}

void Apply(State& state, Buffer& buffer, const Fence& fence) {
  if (buffer.complete() || buffer.lookups->by_id.contains(fence.put)) return;
  if (buffer.fenced.size() >= 8 + 3 * buffer.sealed.members.size()) {
    buffer.fenced.clear();
    buffer.all_fenced_at = state.index;
  }
  buffer.fenced.insert(fence.put);
  Reckon(state, buffer);
}

}  // namespace sluice::migration::v1
