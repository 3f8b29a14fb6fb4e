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

Status CheckNoCopiesLeft(const Overview& state, const StagedStep& staged) {
  for (const NodeId node : staged.flash.copies_left_on) {
    if (staged.storage.lost || state.nodes[node].removed) continue;
    return Fail(Code::kUnavailable,
                "part of {0} may be only on the flash of node {1}; start that node with its flash, "
                "or give it up with `sluice remove {1}`",
                staged.Name(), node);
  }
  return {};
}

Status CheckStillHeld(const Overview& state, const StagedStep& staged, std::uint32_t put) {
  if (staged.storage.lost) {
    return Fail(Code::kDataLost,
                "{} has lost more than its parity covers, and a repeated put cannot mend it: "
                "rewind the stream to that step, and put it again",
                staged.Name());
  }
  std::vector<bool> present;
  present.reserve(state.nodes.size());
  for (const Node& node : state.nodes) present.push_back(HasAllItsFragments(node));
  if (!LacksMoreThanParity(staged.contents.PlacementOf(put), present)) return {};
  return Fail(Code::kUnavailable,
              "{} has this put already, but on more dead or recovering nodes than its parity "
              "covers: `sluice status` names them",
              staged.Name());
}

bool NothingWrittenOff(const StagedStep& staged) {
  std::uint64_t held = 0;
  for (const Share& share : std::views::values(staged.storage.shares)) held += share.bytes;
  return held == staged.contents.stored_bytes;
}

void ReviewLoss(State& state, StagedStep& staged) {
  const auto whole = [&](const auto& share) {
    return share.second.bytes == 0 || HasAllItsFragments(state.nodes[share.first]);
  };
  if (!staged.storage.lost || !NothingWrittenOff(staged) ||
      !std::ranges::all_of(staged.storage.shares, whole)) {
    return;
  }
  staged.storage.lost = false;
  state.Touch(staged);
}

void ReviewLosses(State& state) {
  for (StagedStep& staged : std::views::values(state.steps)) ReviewLoss(state, staged);
}

}  // namespace sluice::core
