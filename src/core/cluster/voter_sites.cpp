#include "core/cluster/voter_sites.h"

#include <map>

#include "core/cluster/domains.h"

namespace sluice::core {
namespace {

constexpr std::size_t kPartsOfTheList = 5;  // One for each voter.
// Fewer are too close together for any choice of five to help.
constexpr std::size_t kLeastHostsToPart = 9;

// By domain.
std::map<NodeId, NodeId> PartsOfTheList(const Overview& state) {
  std::map<NodeId, NodeId> parts;
  if (CountRacks(state, [](const Node& node) { return !node.removed; }) > 1) return parts;
  for (const Node& node : state.nodes) {
    if (!node.removed) parts.try_emplace(node.domain, parts.size());
  }
  if (!state.domains_are_hosts || parts.size() < kLeastHostsToPart) return {};
  for (auto& [domain, place] : parts) place = place * kPartsOfTheList / parts.size();
  return parts;
}

// Two racks may have only four votes between them, which would not outlast two hosts.
bool VotesGoByRacks(const Overview& state) {
  return state.by_racks && (LossesCovered(state) < 2 || LiveRacks(state) >= kMinRacks);
}

}  // namespace

VoterSites SitesForVoters(const Overview& state) {
  const bool by_racks = VotesGoByRacks(state);
  const std::map<NodeId, NodeId> parts = PartsOfTheList(state);
  VoterSites sites;
  for (const Node& node : state.nodes) {
    const auto part = parts.find(node.domain);
    const NodeId rack = part != parts.end() ? part->second : node.rack;
    sites.places.push_back(by_racks ? VoterSites::Place{rack, node.domain}
                                    : VoterSites::Place{node.domain, rack});
  }
  return sites;
}

std::size_t VoterLosses(const Overview& state) {
  return VotesGoByRacks(state) ? 1 : LossesCovered(state);
}

}  // namespace sluice::core
