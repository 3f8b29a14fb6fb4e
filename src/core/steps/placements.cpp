#include "core/steps/placements.h"

namespace sluice::core {

PlacementView Placements::operator[](std::size_t index) const {
  const Entry& entry = entries[index];
  const std::size_t end = index + 1 < entries.size() ? entries[index + 1].first_node : nodes.size();
  return {entry.put, entry.striping, std::span(nodes).first(end).subspan(entry.first_node)};
}

std::optional<PlacementView> Placements::Find(PutId put) const {
  const auto found = by_id->find(put);
  if (found == by_id->end()) return std::nullopt;
  return (*this)[found->second];
}

void Placements::Add(const Placement& placement) {
  by_id->emplace(placement.put, entries.size());
  entries.push_back({placement.put, placement.striping, nodes.size()});
  nodes.insert(nodes.end(), placement.nodes.begin(), placement.nodes.end());
}

void Placements::Move(PutId put, std::uint32_t fragment, NodeId to) {
  nodes[entries[by_id->at(put)].first_node + fragment] = to;
}

void Placements::RebuildLookup() {
  for (std::uint32_t index = 0; index < entries.size(); ++index) {
    by_id->emplace(entries[index].put, index);
  }
}

}  // namespace sluice::core
