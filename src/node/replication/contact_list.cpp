#include "node/replication/contact_list.h"

#include <set>
#include <utility>

#include "core/cluster/domains.h"

namespace sluice::node {
namespace {

bool OutlastCoveredFault(const core::Overview& state, const wire::NodeAddresses& nodes) {
  std::set<NodeId> domains;
  std::set<NodeId> racks;
  for (const core::Node& node : state.nodes) {
    if (node.removed || node.dead || !nodes.contains(node.info.id)) continue;
    domains.insert(node.domain);
    racks.insert(node.rack);
  }
  return domains.size() > core::LossesCovered(state) && (!state.by_racks || racks.size() > 1);
}

}  // namespace

ContactList::ContactList(const Self& self, const core::Overview& state, io::Loop& disk_loop,
                         Write write)
    : self_(self),
      state_(state),
      disk_loop_(disk_loop),
      write_(std::move(write)),
      listed_(self.cluster.Contacts()) {}

void ContactList::Review() {
  if (!write_ || writing_ ||
      std::exchange(reviewed_map_, state_.map_version) == state_.map_version ||
      OutlastCoveredFault(state_, listed_)) {
    return;
  }
  wire::NodeAddresses all;
  for (const core::Node& node : state_.nodes) {
    if (!node.removed && !node.draining) all.emplace(node.info.id, node.info.control);
  }
  if (!OutlastCoveredFault(state_, all)) return;
  listed_ = all;
  writing_ = true;
  disk_loop_.Post([write = write_, all = std::move(all), &loop = self_.loop,
                   at = wire::ListedAt{state_.founding(), state_.index},
                   done = lifetime_.Guard([this] { writing_ = false; })]() mutable {
    write(all, at);
    loop.Post(std::move(done));
  });
}

}  // namespace sluice::node
