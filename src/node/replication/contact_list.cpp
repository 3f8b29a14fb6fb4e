#include "node/replication/contact_list.h"

#include <set>
#include <utility>

#include "core/cluster/domains.h"

namespace sluice::node {
namespace {

bool OutlastCoveredFault(const core::Overview& state, const wire::NodeAddresses& contacts,
                         const wire::NodeAddresses& spares) {
  std::set<NodeId> domains;
  std::set<NodeId> racks;
  for (const wire::NodeAddresses* listed : {&contacts, &spares}) {
    for (const auto& [id, address] : *listed) {
      if (id >= state.nodes.size()) continue;
      const core::Node& node = state.nodes[id];
      if (node.removed || node.dead || node.info.control != address) continue;
      domains.insert(node.domain);
      racks.insert(node.rack);
    }
  }
  return domains.size() > core::LossesCovered(state) && (!state.by_racks || racks.size() > 1);
}

// One from each failure domain will do.
wire::NodeAddresses ChooseSpares(const core::Overview& state, const wire::NodeAddresses& contacts) {
  wire::NodeAddresses spares;
  std::set<NodeId> domains;
  for (const core::Node& node : state.nodes) {
    if (!TakesPuts(node.state())) continue;
    const auto listed = contacts.find(node.info.id);
    if (listed != contacts.end() && listed->second == node.info.control) continue;
    if (domains.insert(node.domain).second) spares.emplace(node.info.id, node.info.control);
  }
  return spares;
}

}  // namespace

ContactList::ContactList(const Self& self, const core::Overview& state, io::Loop& disk_loop,
                         Write write)
    : self_(self),
      state_(state),
      disk_loop_(disk_loop),
      write_(std::move(write)),
      spares_(self.cluster.spares) {}

void ContactList::Review() {
  // Until it has joined, the ledger may have the addresses of an earlier job.
  if (state_.FindNode(self_.receipt()) == nullptr) return;
  if (!write_ || writing_ || std::exchange(reviewed_map_, state_.map_version) == state_.map_version)
    return;
  const wire::NodeAddresses contacts = self_.cluster.Contacts();
  const bool contacts_do = OutlastCoveredFault(state_, contacts, {});
  const bool outdated =
      !spares_.nodes.empty() && (contacts_do || spares_.founding != state_.founding());
  if (!outdated && OutlastCoveredFault(state_, contacts, spares_.nodes)) return;
  wire::SpareContacts spares{state_.founding()};
  if (!contacts_do) spares.nodes = ChooseSpares(state_, contacts);
  if (!outdated && !OutlastCoveredFault(state_, contacts, spares.nodes)) return;
  spares_ = spares;
  writing_ = true;
  disk_loop_.Post([write = write_, spares = std::move(spares), &loop = self_.loop,
                   done = lifetime_.Guard([this] { writing_ = false; })]() mutable {
    write(spares);
    loop.Post(std::move(done));
  });
}

}  // namespace sluice::node
