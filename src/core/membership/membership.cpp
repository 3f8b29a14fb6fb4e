#include "core/membership/membership.h"

#include <algorithm>
#include <limits>

#include "base/coverage.h"
#include "base/text.h"
#include "core/budget/loan.h"
#include "core/budget/reckoning.h"
#include "core/cluster/disk_copies.h"
#include "core/cluster/racks.h"
#include "core/cluster/room.h"
#include "core/membership/hosts.h"
#include "core/records/metadata.h"
#include "core/steps/losses.h"
#include "core/steps/moves.h"
#include "core/windows/price.h"

namespace sluice::core {
namespace {

// Far above any arena. Sums over all nodes stay within a signed 64-bit number.
constexpr std::uint64_t kMaxNodeMemoryBytes = std::uint64_t{1} << 48U;

void MapChanged(State& state) {
  ++state.map_version;
  state.disk_due = state.index;  // A salvage waits for the nodes that the disks list as alive.
  state.members = std::ranges::count(state.nodes, false, &Node::removed);
  state.least_ledger_bytes = state.lendable_bytes = std::numeric_limits<std::uint64_t>::max();
  bool has_flash = false;
  for (const Node& node : state.nodes) {
    if (node.removed) continue;
    state.least_ledger_bytes = std::min(state.least_ledger_bytes, node.info.ledger_bytes);
    state.lendable_bytes = std::min(state.lendable_bytes, LendableBy(node.info));
    has_flash = has_flash || node.info.flash_bytes > 0;
  }
  state.flash_spread = has_flash ? Members(state) : 0;
  ReviewRacks(state);
  state.changes->nodes = true;
  state.changes->room = true;
}

void Enrol(State& state, NodeInfo info) {
  if (info.id >= state.nodes.size()) state.nodes.resize(info.id + 1);
  Node& node = state.nodes[info.id];
  node.runs_without_disk = info.disk == kNoDisk;
  // A disk that is absent has not been replaced.
  if (info.disk == kNoDisk && !node.removed) info.disk = node.info.disk;
  PlaceOnHost(state, node, info);
  if (node.removed) node.joined_at = state.index;
  // The disks that have not heard of its death still count on it.
  if (LongDead(state, node)) node.returned_at = state.index;
  if (node.removed || node.dead || node.info.disk != info.disk) node.listed_at = state.index;
  if (node.info.disk != info.disk && node.info.control != info.control)
    node.replaced_disk = node.info.disk;
  if (node.info.disk != info.disk) NoteNewDisk(state, node);
  node.info = std::move(info);
  node.lent_bytes = state.lent_bytes();
  node.draining = node.draining && !node.removed;
  node.dead = false;
  node.removed = false;
  MapChanged(state);
}

Status Unknown(const Receipt& receipt) {
  return Fail(Code::kUnavailable, "node {} has restarted; look at its state again", receipt.node);
}

// The node that an operator names, unless the map has changed since they looked.
Result<Node*> NodeToDismiss(State& state, std::uint32_t id, std::uint64_t map_version) {
  if (map_version != state.map_version) {
    return Fail(Code::kUnavailable, "the cluster has changed; look at its state again");
  }
  if (id >= state.nodes.size() || state.nodes[id].info.id == kNoNode) {
    return Fail(Code::kInvalidArgument, "there is no node {}", id);
  }
  return &state.nodes[id];
}

// Whether the nodes that stay have memory for the steps that exist, and for the streams' next ones.
Status CheckMemoryWithout(State& state, Node& leaving) {
  const std::vector<std::string_view> too_large_anyway = StreamsTooLargeToGoOn(state);
  const bool was_draining = std::exchange(leaving.draining, true);
  const std::vector<std::string_view> too_large = StreamsTooLargeToGoOn(state);
  const std::int64_t lacking = LackingToBringOver(state);
  leaving.draining = was_draining;

  for (const std::string_view stream : too_large) {
    if (std::ranges::binary_search(too_large_anyway, stream)) continue;
    return Fail(Code::kBackpressure,
                "draining node {} would leave too little memory for the steps of stream {}; add a "
                "node first, or close that stream",
                leaving.info.id, Quoted(stream));
  }
  if (lacking <= 0 || leaving.resident_bytes == 0) return {};
  return Fail(Code::kBackpressure,
              "draining node {} means moving {} more than the nodes that stay have memory or flash "
              "for; add a node first, or release steps",
              leaving.info.id, FormatSize(lacking));
}

Status CheckCanDrain(State& state, NodeId leaving) {
  std::size_t staying = 0;
  std::set<NodeId> domains;
  for (const Node& node : state.nodes) {
    if (node.info.id == leaving || !TakesPuts(node.state())) continue;
    ++staying;
    domains.insert(node.domain);
  }
  if (staying < kMinNodes || domains.size() < kMinHostDomains) {
    return Fail(Code::kInvalidArgument,
                "draining node {} would leave {} nodes in {} failure domains, and protection "
                "needs {}; add a node first",
                leaving, staying, domains.size(), kMinNodes);
  }
  const auto stays = [&](const Node& node) {
    return node.info.id != leaving && !node.removed && !node.draining;
  };
  if (state.by_racks && CountRacks(state, stays) < kMinRacks) {
    return Fail(Code::kInvalidArgument,
                "draining node {} would leave two racks, and surviving one's loss needs three; add "
                "a node in another rack first",
                leaving);
  }
  if (RacksCostCover(state, stays) &&
      !RacksCostCover(state, [](const Node& node) { return !node.removed && !node.draining; })) {
    return Fail(Code::kInvalidArgument,
                "draining node {} would leave racks that cannot cover the loss of two hosts; add "
                "a host in its rack, or in a new one, first",
                leaving);
  }
  return CheckCanEmpty(state, leaving).and_then([&] {
    return CheckMemoryWithout(state, state.nodes[leaving]);
  });
}

}  // namespace

State Genesis(const StripePolicy& policy, const std::vector<NodeInfo>& founders) {
  State state{{.policy = policy}};
  for (const NodeInfo& founder : founders) Enrol(state, founder);
  ChooseFirstDomains(state);
  return state;
}

bool IsStranger(const Node& holder, Incarnation incarnation, const Address& control,
                std::uint64_t disk) {
  const NodeInfo& listed = holder.info;
  const bool may_return =
      !holder.dead || (disk != kNoDisk && disk == holder.replaced_disk && holder.stored_bytes > 0);
  return may_return && !holder.removed && incarnation != listed.incarnation &&
         control != listed.control && (disk == kNoDisk || disk != listed.disk);
}

Status Apply(State& state, const Join& join) {
  const NodeId id = join.node.id;
  if (id >= kMaxNodes) return Fail(Code::kTooLarge, "node ids end at {}", kMaxNodes - 1);
  if (join.node.memory_bytes > kMaxNodeMemoryBytes) {
    return Fail(Code::kTooLarge, "node {} claims more memory than a node can use", id);
  }
  const Node before = id < state.nodes.size() ? state.nodes[id] : Node{};
  const bool restarted = before.info.incarnation != join.node.incarnation;
  if (before.info.incarnation != join.replaces) return Unknown({id});
  if (!restarted && (before.removed || !before.dead)) return {};
  if (IsStranger(before, join.node.incarnation, join.node.control, join.node.disk)) {
    return Fail(Code::kUnavailable, "node {} may still be running at {}", id,
                FormatAddress(before.info.control));
  }
  if (Status fits = before.removed ? FitLedgerTo(state, join.node) : Status(); !fits) return fits;
  Enrol(state, join.node);
  state.nodes[id].recovering = true;
  ReviewDomains(state);
  if (!restarted) return {};
  // What an earlier process said of its flash and its repairs no longer counts.
  state.nodes[id].repair = {};
  for (auto& [generation, staged] : state.steps) {
    const Share share = staged.ShareOf(id);
    state.SetShare(staged, id, {share.bytes, share.evicted, share.evicted});
    if (share.bytes == 0 || !staged.flash.sent()) continue;
    if (share.resident() > 0) staged.flash.NoteUnwritten(id);
    // What it had evicted was on the old disk. It is rebuilt in memory, and passed on to flash.
    if (before.info.disk != state.nodes[id].info.disk && share.evicted > 0) {
      staged.flash.NoteOwed(id, state.index).bytes = share.evicted;
    }
    ReckonStep(state, staged);
  }
  return {};
}

Status Apply(State& state, const Recovered& recovered) {
  Node* node = state.FindNode(recovered.node);
  if (node == nullptr) return Unknown(recovered.node);
  if (!std::exchange(node->recovering, false)) return {};
  MapChanged(state);
  ReviewLosses(state);
  return {};
}

Status Apply(State& state, const DeclareDead& death) {
  Node* node = state.FindNode(death.node);
  if (node == nullptr) return Unknown(death.node);
  if (std::exchange(node->dead, true)) return {};
  ++node->times_declared_dead;
  node->listed_at = state.rearranged_at = state.index;  // From here on it is listed as dead.
  MapChanged(state);
  return {};
}

Status Apply(State& state, const Drain& drain) {
  const Result<Node*> named = NodeToDismiss(state, drain.node, drain.map_version);
  if (!named) return Fail(named.error());
  Node* leaving = *named;
  if (leaving->draining || leaving->removed) return {};
  const NodeId id = leaving->info.id;
  Status possible = TryDomainsWithout(state, id, [&] { return CheckCanDrain(state, id); });
  if (!possible) return possible;
  leaving->draining = true;
  MapChanged(state);
  return {};
}

Status Apply(State& state, const Remove& remove) {
  const Result<Node*> named = NodeToDismiss(state, remove.node, remove.map_version);
  if (!named) return Fail(named.error());
  Node* node = *named;
  if (node->removed) return {};
  if (!node->dead && !Drained(state, *node)) {
    return Fail(Code::kInvalidArgument, "node {} is {}, not dead; drain it instead", remove.node,
                StateName(node->state()));
  }
  node->removed = true;
  node->removed_at = state.rearranged_at = state.index;
  ReviewDomains(state);
  MapChanged(state);
  return {};
}

Status Apply(State& state, const ReportRepair& report) {
  Node* node = state.FindNode(report.node);
  if (node == nullptr) return Unknown(report.node);
  if (report.as_of < node->repair_reported_at) return {};
  const bool mended = node->repair.lacking && !report.load.lacking;
  node->repair = {std::min(report.load.unspilled_bytes, node->info.memory_bytes),
                  report.load.lacking,
                  std::min(report.load.splintered_bytes, node->info.memory_bytes)};
  node->repair_reported_at = state.index;
  if (mended) ReviewLosses(state);
  state.changes->room = true;
  return {};
}

ClusterMap MapOf(const Overview& state) {
  ClusterMap map{.version = state.map_version,
                 .policy = PolicyInUse(state),
                 .max_request_items = MaxRequestItems(state),
                 .era = state.era};
  for (const Node& node : state.nodes) {
    map.nodes.push_back({node.info.control, node.info.data, node.domain, node.state(),
                         Ailment::kNone, node.info.cards, node.rack});
  }
  return map;
}

}  // namespace sluice::core
