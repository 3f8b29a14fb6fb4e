#include "core/steps/losses.h"

namespace sluice::core {

bool LacksMoreThanParity(const PlacementView& placement, const std::vector<bool>& present) {
  const Striping& striping = placement.striping;
  std::uint32_t lacking = 0;
  for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
    if (index % striping.width() == 0) lacking = 0;
    if (striping.Length(index) > 0 && !present[placement.nodes[index]]) ++lacking;
    if (lacking > striping.parity) return true;
  }
  return false;
}

Status CheckNoCopiesLeft(const Overview& state, const Buffer& buffer) {
  for (const NodeId node : buffer.copies_left_on) {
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
  for (const Node& node : state.nodes) {
    present.push_back(!node.dead && !node.removed && !node.recovering && !node.repair.lacking);
  }
  if (!LacksMoreThanParity(buffer.placements[put], present)) return {};
  return Fail(Code::kUnavailable,
              "{} has this put already, but on more dead or recovering nodes than its parity "
              "covers: `sluice status` names them",
              buffer.Name());
}

}  // namespace sluice::core
