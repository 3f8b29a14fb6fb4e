#include "node/gateway/absences.h"

#include <vector>

namespace sluice::node {
namespace {

bool LacksMoreThanParity(const core::Buffer& buffer, const std::vector<bool>& present) {
  for (const core::PlacementView placement : buffer.placements) {
    const Striping& striping = placement.striping;
    std::uint32_t lacking = 0;
    for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
      if (index % striping.width() == 0) lacking = 0;
      if (striping.Length(index) > 0 && !present[placement.nodes[index]]) ++lacking;
      if (lacking > striping.parity) return true;
    }
  }
  return false;
}

}  // namespace

void NoteAbsences(const core::State& state, ClusterStatus& status) {
  std::vector<bool> present(state.nodes.size());
  for (const NodeStatus& node : status.nodes) {
    present[node.id] = node.up && !state.nodes[node.id].recovering;
  }
  for (BufferStatus& step : status.buffers) {
    const core::Buffer& buffer = *state.FindLive(*state.FindStream(step.stream), step.step);
    for (const auto& [node, share] : buffer.shares) {
      if (share.bytes > 0 && !present[node]) step.absent_nodes.push_back(node);
    }
    // The first test spares a healthy cluster a walk over every stripe.
    step.stranded =
        step.absent_nodes.size() > state.policy.parity && LacksMoreThanParity(buffer, present);
  }
}

}  // namespace sluice::node
