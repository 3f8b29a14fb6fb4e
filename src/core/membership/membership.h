// Nodes coming and going.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// `founders` are in order of id, from 0.
[[nodiscard]] State Genesis(const StripePolicy& policy, const std::vector<NodeInfo>& founders);

// Whether a process that claims the holder's id may be running beside it, and so must wait for its
// death. A restart is known by its address or its disk, which only one process can have. A host
// that the holder has replaced also waits for as long as any step needs the holder.
[[nodiscard]] bool IsStranger(const Node& holder, Incarnation incarnation, const Address& control,
                              std::uint64_t disk);

[[nodiscard]] Status Apply(State& state, const Join& join);
[[nodiscard]] Status Apply(State& state, const Recovered& recovered);
[[nodiscard]] Status Apply(State& state, const DeclareDead& death);
[[nodiscard]] Status Apply(State& state, const Drain& drain);
[[nodiscard]] Status Apply(State& state, const Remove& remove);
[[nodiscard]] Status Apply(State& state, const ReportRepair& report);

[[nodiscard]] ClusterMap MapOf(const Overview& state);

// Whether the node is removed, and no reboot can undo that. Until then a salvage may need its disk.
[[nodiscard]] inline bool HasLeft(const Overview& state, const Node& node) {
  return node.removed && node.removed_at <= state.on_disk;
}

}  // namespace sluice::core
