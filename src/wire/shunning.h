// The nodes that work is steered away from, because they answer far more slowly than their peers.
//
// This is advice, and is kept out of the ledger: a list that is stale or wrong costs only time. A
// node that stays silent is declared dead, and does not rejoin while it is listed so.
//
//   Puts        Go elsewhere, also those under way, unless the stripe would get too narrow.
//   Gets        Rebuild from parity once a slow node is late, and skip a silent one.
//   Clients     Move to another gateway.
//   The ledger  The node relays for no other, and gives up leading. It keeps its vote.
#pragma once

#include <algorithm>
#include <utility>
#include <vector>

#include "base/striping.h"

namespace sluice::wire {

struct Verdict {
  Receipt node;
  Ailment ailment = Ailment::kNone;
  Duration wait{};             // How long its answers take,
  Duration usual{};            // and how long its peers' do.
  std::uint32_t relapses = 0;  // How often it has fallen sick again soon after being taken back.
};

struct Shunning {
  using Growable = void;
  // The leader's term, and a count in it. It grows when a node or an ailment comes or goes.
  std::pair<std::uint64_t, std::uint64_t> version{};
  std::vector<Verdict> verdicts{};

  // One with Ailment::kNone, for a node that is not shunned.
  [[nodiscard]] Verdict On(NodeId node) const {
    const auto found =
        std::ranges::find(verdicts, node, [](const Verdict& verdict) { return verdict.node.node; });
    return found != verdicts.end() ? *found : Verdict{};
  }
  [[nodiscard]] bool Has(NodeId node) const { return On(node).ailment != Ailment::kNone; }
  [[nodiscard]] bool Silent(NodeId node) const { return On(node).ailment == Ailment::kSilent; }

  void Mark(ClusterMap& map) const {
    for (std::size_t id = 0; id < map.nodes.size(); ++id) map.nodes[id].ailment = On(id).ailment;
  }
  void Mark(ClusterStatus& status) const {
    for (NodeStatus& node : status.nodes) {
      const Verdict verdict = On(node.id);
      node.ailment = verdict.ailment;
      node.answer_us = verdict.wait / 1us;
      node.peers_answer_us = verdict.usual / 1us;
    }
  }
};

}  // namespace sluice::wire
