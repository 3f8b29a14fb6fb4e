// Nodes coming and going.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

NodeId DomainFor(const State& state, const NodeInfo& joining) {
  if (!state.domains_are_hosts) return joining.id;
  std::set<NodeId> taken;
  for (const Node& node : state.nodes) {
    if (node.domain != kNoNode && node.info.host == joining.host) return node.domain;
    if (node.info.id != joining.id) taken.insert(node.domain);
  }
  NodeId domain = 0;
  while (taken.contains(domain)) ++domain;
  return domain;
}

void MapChanged(State& state) {
  ++state.map_version;
  state.least_ledger_bytes = ~std::uint64_t{0};
  for (const Node& node : state.nodes) {
    if (node.removed) continue;
    state.least_ledger_bytes = std::min(state.least_ledger_bytes, node.info.ledger_bytes);
  }
  state.changes.value = {.nodes = true, .room = true};
}

Node* NodeToDismiss(State& state, std::uint32_t id, std::uint64_t map_version) {
  const bool valid =
      map_version == state.map_version && id < state.nodes.size() && !state.nodes[id].removed;
  return valid ? &state.nodes[id] : nullptr;
}

}  // namespace

Node* FindNode(State& state, const Receipt& receipt) {
  const bool current = receipt.node < state.nodes.size() && receipt.incarnation != Incarnation{} &&
                       state.nodes[receipt.node].info.incarnation == receipt.incarnation;
  return current ? &state.nodes[receipt.node] : nullptr;
}

bool MayHold(const State& state, NodeId node, std::span<const NodeId> others) {
  return state.nodes[node].TakesPuts() && std::ranges::none_of(others, [&](NodeId other) {
           return other != kNoNode && state.nodes[other].domain == state.nodes[node].domain;
         });
}

void Apply(State& state, const Join& join) {
  const NodeId id = join.node.id;
  if (id >= 4096 || join.node.memory_bytes > std::uint64_t{1} << 48U) return;
  const Node before = id < state.nodes.size() ? state.nodes[id] : Node{};
  const bool restarted = before.info.incarnation != join.node.incarnation;
  if (before.info.incarnation != join.replaces) return;
  if (!restarted && (before.removed || !before.dead)) return;
  if (id >= state.nodes.size()) state.nodes.resize(id + 1);
  Node& node = state.nodes[id];
  node.domain = DomainFor(state, join.node);
  node.info = join.node;
  node.draining = node.draining && !node.removed;
  node.dead = node.removed = false;
  node.recovering = true;
  MapChanged(state);
  if (!restarted) return;
  node.repair = {};
  for (Buffer& buffer : std::views::values(state.buffers)) {
    const Share share = buffer.ShareOf(id);
    SetShare(state, buffer, id, {share.bytes, share.evicted, share.evicted});
  }
}

void Apply(State& state, const Recovered& recovered) {
  Node* node = FindNode(state, recovered.node);
  if (node != nullptr && std::exchange(node->recovering, false)) MapChanged(state);
}

void Apply(State& state, const DeclareDead& death) {
  Node* node = FindNode(state, death.node);
  if (node == nullptr || std::exchange(node->dead, true)) return;
  ++node->times_declared_dead;
  MapChanged(state);
}

void Apply(State& state, const Drain& drain) {
  Node* leaving = NodeToDismiss(state, drain.node, drain.map_version);
  if (leaving == nullptr || leaving->draining) return;
  std::set<NodeId> staying;
  for (const Node& node : state.nodes) {
    if (&node != leaving && node.TakesPuts()) staying.insert(node.domain);
  }
  if (staying.size() < 3) return;
  leaving->draining = true;
  MapChanged(state);
}

void Apply(State& state, const Remove& remove) {
  Node* node = NodeToDismiss(state, remove.node, remove.map_version);
  if (node == nullptr || (!node->dead && (!node->draining || node->stored_bytes > 0))) return;
  node->removed = true;
  MapChanged(state);
}

void Apply(State& state, const ReportRepair& report) {
  Node* node = FindNode(state, report.node);
  if (node == nullptr || report.as_of < node->repair_reported_at) return;
  node->repair = {std::min(report.load.unspilled_bytes, node->info.memory_bytes),
                  report.load.lacking};
  node->repair_reported_at = state.index;
  state.changes->room = true;
}

}  // namespace sluice::migration::v1
