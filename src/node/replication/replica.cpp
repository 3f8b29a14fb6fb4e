#include "node/replication/replica.h"

#include <spdlog/spdlog.h>

#include "core/membership/disk_copies.h"
#include "migration/migration.h"

namespace sluice::node {

Replica::Replica(const Self& self, core::Ledger& ledger, Peers& peers, Feed& feed, Hooks hooks)
    : self_(self), ledger_(ledger), peers_(peers), feed_(feed), hooks_(std::move(hooks)) {}

void Replica::Send(NodeId to, Bytes message) {
  peers_.Send(to, wire::Consensus{std::move(message)});
}

void Replica::Apply(LogIndex index, ByteView entry) {
  Check(index == state().index + 1, "entries are applied in order");
  feed_.Publish(index, entry);
  // Subscribers then apply it while this node does, not afterwards.
  if (feed_.subscribers() > 0) self_.loop.SendNow();
  hooks_.on_applied(entry, ledger_.ApplyEntry(entry, self_.info.incarnation));
}

void Replica::Restore(ByteView snapshot) {
  const Result<bool> restored = ledger_.Restore(snapshot);
  if (!restored && !std::exchange(unreadable_, restored.error())) {
    spdlog::error("cannot read the ledger: {}", restored.error().message);
  }
  if (!restored.value_or(false)) return;
  feed_.Restart();
  hooks_.on_restored();
}

core::Ledger Replica::CopyWith(std::span<const ByteView> entries) const {
  core::Ledger copy(migration::Open);
  Check(copy.Restore(Snapshot()).has_value(), "a ledger's own snapshot can be read");
  for (const ByteView entry : entries) std::ignore = copy.ApplyEntry(entry, {});
  return copy;
}

bool Replica::OutlastLosses(const std::set<NodeId>& nodes) const {
  return core::OutlastLosses(state(), nodes);
}

bool Replica::MayHaveBeenLeftBehind(const consensus::Disks& disks) const {
  return core::MayHaveBeenLeftBehind(state(), disks);
}

consensus::Roster Replica::RosterFor(const std::set<NodeId>& members,
                                     std::span<const ByteView> unapplied) {
  consensus::Roster roster{.others = peers_.Acquaintances()};
  for (const NodeId node : members) roster.living[node] = kNoNode;
  for (const auto& [node, address] : self_.cluster.Contacts()) roster.living[node] = kNoNode;
  for (const core::Node& node :
       unapplied.empty() ? state().nodes : std::vector(CopyWith(unapplied).state().nodes)) {
    const NodeId id = node.info.id;
    if (id == kNoNode) continue;
    if (id >= state().nodes.size()) peers_.Learn(id, node.info.control);
    if (node.removed || node.dead) {
      roster.living.erase(id);
      (node.removed ? roster.others : roster.dead).insert(id);
    } else {
      roster.living[id] = node.domain;
    }
  }
  return roster;
}

// Entries that were never applied may never have been committed. They only narrow what is in doubt,
// and are left out if steps are kept.
Bytes Replica::Salvage(std::span<const ByteView> unapplied, const consensus::Disks& disks,
                       LogIndex first_index) {
  const std::set<NodeId> forgetful = core::Forgetful(state(), disks);
  const bool vouched = core::DisksVouch(state(), forgetful);
  core::Ledger copy = CopyWith(unapplied.first(vouched ? 0 : unapplied.size()));
  const std::size_t known = copy.state().buffers.size();
  copy.Salvage({first_index, NextEra(state().era, self_.loop.Random()), vouched});
  spdlog::error("the ledger's last entries are lost; of the {} steps that it knows, it keeps {}",
                known,
                vouched ? fmt::format("the {} that were sent to flash", copy.state().buffers.size())
                        : fmt::format("none, because nodes {} have lost their disks too",
                                      fmt::join(forgetful, ", ")));
  return copy.Snapshot();
}

}  // namespace sluice::node
