#include "node/replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/membership/disk_copies.h"
#include "core/membership/withheld.h"
#include "migration/migration.h"

namespace sluice::node {
namespace {

bool VouchFor(const consensus::Disks& disks, const core::Overview& state) {
  const auto heard = [&](const core::Node& node) {
    return node.removed || node.dead || disks.contains(node.info.id);
  };
  return std::ranges::all_of(state.nodes, heard) &&
         core::DisksVouch(state, core::Forgetful(state, disks));
}

}  // namespace

Replica::Replica(const Self& self, core::Ledger& ledger, Peers& peers, Feed& feed, Hooks hooks)
    : self_(self), ledger_(ledger), peers_(peers), feed_(feed), hooks_(std::move(hooks)) {}

void Replica::Send(NodeId to, Bytes message) {
  peers_.Send(to, wire::Consensus{std::move(message)});
}

void Replica::Apply(LogIndex index, ByteView entry) {
  Check(index == state().index + 1, "entries are applied in order");
  rivals_.ForgetFetched();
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
  rivals_.ForgetFetched();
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
  return std::ranges::any_of(state().nodes, [&](const core::Node& node) {
    if (node.removed || disks.contains(node.info.id)) return false;
    if (!HasLeftSince(node)) return node.dead && core::MayHaveBeenLeftBehind(state(), disks);
    // A removal is on disk before the file shows it, so disks that vouch would know of it.
    return !node.dead && core::DisksVouch(state(), core::Forgetful(state(), disks));
  });
}

// It had joined when the cluster file's list was made, and only a removal takes a node off that.
// Release 0.1.0 did not record when a node joined.
bool Replica::HasLeftSince(const core::Node& node) const {
  const wire::NodeAddresses& listed = self_.cluster.nodes;
  const auto [founding, index] = self_.cluster.listed_at;
  const bool joined_before = node.joined_at == 0
                                 ? state().founding() != kUnnamedFounding
                                 : founding == state().founding() && node.joined_at <= index;
  return joined_before && !listed.empty() && !listed.contains(node.info.id);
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
    if (node.removed || node.dead || HasLeftSince(node)) {
      roster.living.erase(id);
      (node.removed ? roster.others : roster.dead).insert(id);
    } else {
      roster.living[id] = node.domain;
    }
  }
  const std::optional<core::Ledger> successor = rivals_.Successor();
  if (!successor) return roster;
  for (const core::Node& node : successor->state().nodes) {
    if (node.removed || node.dead || roster.living.contains(node.info.id)) continue;
    peers_.Learn(node.info.id, node.info.control);
    roster.living[node.info.id] = node.domain;
    roster.dead.erase(node.info.id);
  }
  return roster;
}

// Entries that were never applied may never have been committed. They only narrow what is in doubt,
// and are left out if steps are kept or withheld.
Bytes Replica::Salvage(std::span<const ByteView> unapplied, const consensus::Disks& disks,
                       LogIndex first_index) {
  if (std::optional<core::Ledger> successor = rivals_.Successor();
      successor && VouchFor(disks, successor->state())) {
    spdlog::error(
        "the ledger's last entries are lost, and its longest copy is of a history that "
        "was given up; it goes on from the later one");
    const Era last = std::max(state().era, successor->state().era);
    successor->Salvage({first_index, NextEra(last, self_.loop.Random()), /*vouched=*/true});
    successor->Meet(state());
    rivals_.Reconcile(*successor);
    return successor->Snapshot();
  }
  const std::set<NodeId> forgetful = core::Forgetful(state(), disks);
  const bool vouched = core::DisksVouch(state(), forgetful);
  core::NewEra next{first_index, NextEra(state().era, self_.loop.Random()), vouched};
  core::Ledger copy = CopyWith({});
  copy.EndMigration();
  if (!vouched && !core::HadNoDisks(state(), forgetful)) {
    next.missing = core::MissedBy(copy.state(), disks);
  }
  const bool withholds =
      next.missing &&
      (!state().missing_disks.empty() ||
       std::ranges::any_of(std::views::values(copy.state().buffers), &core::Buffer::lasting));
  if (!vouched && !withholds) {
    copy = core::Ledger();
    copy = CopyWith(unapplied);
    copy.EndMigration();
  }
  const std::size_t known = copy.state().buffers.size();
  copy.Salvage(next);
  rivals_.Reconcile(copy);
  const std::size_t kept = copy.state().buffers.size();
  spdlog::error(
      "the ledger's last entries are lost; of the {} steps that it knows, it {}", known,
      vouched
          ? fmt::format("keeps the {} that were sent to flash", kept)
          : fmt::format("withholds {} and keeps none, because nodes {} have lost their disks too",
                        kept, fmt::join(forgetful, ", ")));
  return copy.Snapshot();
}

}  // namespace sluice::node
