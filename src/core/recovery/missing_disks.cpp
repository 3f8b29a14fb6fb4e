#include "core/recovery/missing_disks.h"

#include <algorithm>

#include "core/cluster/disk_copies.h"
#include "core/cluster/racks.h"

namespace sluice::core {
namespace {

// A folder of a founding that is older still is kept apart, like any other founding's.
constexpr std::size_t kKeptGivenUp = 16;

// The state may be of a salvage that never reached enough disks, and that another has taken the
// place of. So a new disk, like a death, counts only if it knows that to be on disk.
bool HasItsDisk(const Overview& state, NodeId node, std::uint64_t disk) {
  return disk != kNoDisk && node < state.nodes.size() && state.nodes[node].info.id == node &&
         state.nodes[node].info.disk == disk && state.nodes[node].disk_since <= state.on_disk;
}

bool ShowsItsDisk(const Overview& state, const Node& node, const DiskIds& disks) {
  const auto shown = disks.find(node.info.id);
  return shown != disks.end() && HasItsDisk(state, shown->first, shown->second);
}

// A node's disk counts only once so many others know that it has joined, or more. A death may be
// on disk without the state's knowing it.
std::size_t DisksThatKnowOfAJoin(const Overview& state) {
  const DiskSpread domains(state,
                           [&](const Node& node) { return !node.dead && Awaited(state, node); });
  return DisksNeeded(state, domains.size());
}

struct SpreadOfNodes {
  std::size_t domains = 0;
  std::size_t strangers = 0;  // They may have joined in the entries that are lost.
};

SpreadOfNodes SpreadOf(const Overview& state, const std::set<NodeId>& nodes) {
  DiskSpread domains(state);
  std::size_t strangers = 0;
  for (const NodeId id : nodes) {
    if (id < state.nodes.size() && !state.nodes[id].removed) {
      domains.Add(state.nodes[id]);
    } else {
      ++strangers;
    }
  }
  return {domains.size(), strangers};
}

}  // namespace

// Another salvage misses at most so many of the awaited domains, so it has one of any more.
bool MayHaveBeenLeftBehind(const Overview& state, const DiskIds& disks) {
  DiskSpread awaited(state);
  DiskSpread lost(state);
  for (const Node& node : state.nodes) {
    if (node.removed || LongDead(state, node)) continue;
    if (!ShowsItsDisk(state, node, disks)) lost.Add(node);
    if (Awaited(state, node)) awaited.Add(node);
  }
  return lost.size() > 0 && awaited.Without(lost) <= DisksThatMayBeLost(state);
}

std::set<NodeId> Forgetful(const Overview& state, const DiskIds& disks) {
  const bool left_behind = MayHaveBeenLeftBehind(state, disks);
  std::set<NodeId> forgetful;
  for (const auto& [id, disk] : disks) {
    const bool dead = id < state.nodes.size() && LongDead(state, state.nodes[id]);
    if (!HasItsDisk(state, id, disk) && (!dead || left_behind)) forgetful.insert(id);
  }
  for (const Node& node : state.nodes) {
    const bool just_died = node.dead && !node.removed && !LongDead(state, node);
    if (just_died && !disks.contains(node.info.id)) forgetful.insert(node.info.id);
  }
  return forgetful;
}

bool DisksVouch(const Overview& state, const std::set<NodeId>& forgetful) {
  const auto [domains, strangers] = SpreadOf(state, forgetful);
  const bool strangers_count = domains >= DisksThatKnowOfAJoin(state);
  return domains + (strangers_count ? strangers : 0) <= DisksThatMayBeLost(state);
}

bool ParityCovers(const Overview& state, const std::set<NodeId>& nodes) {
  const auto [domains, strangers] = SpreadOf(state, nodes);
  return domains + strangers <= DisksThatMayBeLost(state);
}

std::string WhyNoDiskIsSpare(const Overview& state, const std::set<NodeId>& troubled) {
  const auto is_absent = [&](const Node& node) {
    return node.dead || node.runs_without_disk || troubled.contains(node.info.id);
  };
  const auto is_unsure = [&](const Node& node) {
    return is_absent(node) || !HasItsDisk(state, node.info.id, node.info.disk);
  };
  std::set<NodeId> unsure;
  for (const Node& node : state.nodes) {
    if (!node.removed && is_unsure(node)) unsure.insert(node.domain);
  }
  // The worst loss is in other racks than the disks that are missing already.
  DiskSpread missing(state, [&](const Node& node) {
    return !node.removed && !LongDead(state, node) && is_unsure(node);
  });
  std::set<NodeId> lost;
  DiskIds disks;
  for (const Node& node : state.nodes) {
    if (node.removed) continue;
    if (lost.size() < DisksThatMayBeLost(state) && Awaited(state, node) &&
        !unsure.contains(node.domain) && missing.WouldGrow(node)) {
      lost.insert(node.domain);
      missing.Add(node);
    }
    disks[node.info.id] = is_absent(node) || lost.contains(node.domain) ? kNoDisk : node.info.disk;
  }
  if (DisksVouch(state, Forgetful(state, disks))) {
    // A salvage asks the same of a copy, which hears one write later what is on disk.
    return state.on_disk < state.rearranged_at
               ? "the last change of nodes has yet to reach enough disks"
               : "";
  }
  return "so few disks have the ledger that a reboot could spare none; start the nodes that are "
         "dead, or remove them, and mount any state folder that is absent";
}

void AwaitTheDead(Overview& state, const DiskIds& disks) {
  if (!MayHaveBeenLeftBehind(state, disks)) return;
  for (Node& node : state.nodes) {
    if (node.dead && !node.removed && ShowsItsDisk(state, node, disks))
      node.listed_at = state.index;
  }
}

void GiveUpDisks(Overview& state, const AcceptedLoss& loss) {
  if (state.given_up.size() == kKeptGivenUp) {
    state.given_up.erase(
        std::ranges::min_element(state.given_up, {}, &GivenUpFoundings::value_type::second));
  }
  state.given_up[std::exchange(state.founded_as, loss.founding)] = state.index;
  for (const auto& [id, disk] : loss.stand_ins) {
    if (id >= state.nodes.size() || state.nodes[id].removed) continue;
    Node& node = state.nodes[id];
    NoteNewDisk(state, node);
    node.info.disk = disk;
    node.dead |= loss.silent.contains(id);
    // No disk that counts lists the silent as alive any more.
    node.listed_at = node.dead ? 0 : state.index;
  }
  ReviewRacks(state);
}

}  // namespace sluice::core
