#include "core/steps/losses.h"

#include <algorithm>
#include <ranges>

namespace sluice::core {
namespace {

bool HasAllItsFragments(const Node& node) {
  return !node.dead && !node.removed && !node.recovering && !node.repair.lacking;
}

}  // namespace

bool LacksMoreThanParity(const PlacementView& placement, const std::vector<bool>& present) {
  const Striping& striping = placement.striping;
  std::uint32_t lacking = 0;
  for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
    if (index % striping.width() == 0) lacking = 0;
    if (striping.Span(index) > 0 && !present[placement.nodes[index]]) ++lacking;
    if (lacking > striping.parity) return true;
  }
  return false;
}

Status CheckNoCopiesLeft(const Overview& state, const Buffer& buffer) {
  for (const NodeId node : buffer.flash.copies_left_on) {
    if (buffer.lost || state.nodes[node].removed) continue;
    return Fail(Code::kUnavailable,
                "part of {0} may be only on the flash of node {1}; start that node with its flash, "
                "or give it up with `sluice remove {1}`",
                buffer.Name(), node);
  }
  return {};
}

Status CheckStillHeld(const Overview& state, const Buffer& buffer, std::uint32_t put) {
  if (buffer.lost) {
    return Fail(Code::kDataLost,
                "{} has lost more than its parity covers, and a repeated put cannot mend it: "
                "rewind the stream to that step, and put it again",
                buffer.Name());
  }
  std::vector<bool> present;
  present.reserve(state.nodes.size());
  for (const Node& node : state.nodes) present.push_back(HasAllItsFragments(node));
  if (!LacksMoreThanParity(buffer.placements[put], present)) return {};
  return Fail(Code::kUnavailable,
              "{} has this put already, but on more dead or recovering nodes than its parity "
              "covers: `sluice status` names them",
              buffer.Name());
}

bool NothingWrittenOff(const Buffer& buffer) {
  std::uint64_t held = 0;
  for (const Share& share : std::views::values(buffer.shares)) held += share.bytes;
  return held == buffer.stored_bytes;
}

void ReviewLoss(State& state, Buffer& buffer) {
  const auto whole = [&](const auto& share) {
    return share.second.bytes == 0 || HasAllItsFragments(state.nodes[share.first]);
  };
  if (!buffer.lost || !NothingWrittenOff(buffer) || !std::ranges::all_of(buffer.shares, whole)) {
    return;
  }
  buffer.lost = false;
  state.Touch(buffer);
}

void ReviewLosses(State& state) {
  for (Buffer& buffer : std::views::values(state.buffers)) ReviewLoss(state, buffer);
}

}  // namespace sluice::core
