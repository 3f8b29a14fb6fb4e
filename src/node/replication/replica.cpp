#include "node/replication/replica.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "core/cluster/disk_copies.h"
#include "core/records/metadata.h"
#include "core/recovery/lineage.h"
#include "migration/migration.h"

namespace sluice::node {
namespace {

// A node that has since served a founding of which the state knows nothing has had its folder given
// up, though that may be the very one that the state lists.
bool IsBarred(const core::Overview& state, const consensus::ShownDisk& disk) {
  const FoundingId served = LineageOf(disk).last_served;
  return served != 0 && !state.IsOrSucceeds(served) && !state.other_foundings.contains(served);
}

bool HasWithheldSteps(const core::Overview& state, const consensus::ShownDisk& disk) {
  return state.withheld && state.withheld->disks.contains(disk.id);
}

core::DiskIds IdsOf(const core::Overview& state, const consensus::Disks& disks,
                    const std::set<NodeId>& silent = {}) {
  core::DiskIds ids;
  for (const NodeId node : silent) ids[node] = core::kNoDisk;
  for (const auto& [node, disk] : disks)
    ids[node] = IsBarred(state, disk) ? core::kNoDisk : disk.id;
  return ids;
}

}  // namespace

Replica::Replica(const Self& self, core::Ledger& ledger, Peers& peers, Feed& feed,
                 const Impasse& impasse, Hooks hooks)
    : self_(self),
      ledger_(ledger),
      peers_(peers),
      feed_(feed),
      impasse_(impasse),
      hooks_(std::move(hooks)) {}

void Replica::Send(NodeId to, Bytes message) {
  peers_.Send(to, wire::Consensus{std::move(message)});
}

void Replica::Apply(LogIndex index, ByteView entry) {
  Check(index == state().index + 1, "entries are applied in order");
  feed_.Publish(index, entry);
  // Subscribers then apply it while this node does. So does a leader that awaits this node's vote.
  self_.loop.SendNow();
  hooks_.on_applied(entry, ledger_.ApplyEntry(entry, self_.info.incarnation));
}

void Replica::Restore(ByteView snapshot) {
  if (!hooks_.is_copy() && ledger_.SkipTo(snapshot)) {
    feed_.Restart();
    return hooks_.on_jumped(Jump::kSkipped);
  }
  using Arrival = core::Ledger::Arrival;
  const Result<Arrival> restored = CheckIsKin(snapshot).and_then([&] {
    if (!hooks_.is_copy()) return ledger_.RestoreWitness(snapshot);
    return ledger_.Restore(snapshot).map(
        [](bool taken) { return taken ? Arrival::kTaken : Arrival::kNone; });
  });
  if (!restored && !std::exchange(unreadable_, restored.error())) {
    spdlog::error("cannot read the ledger: {}", restored.error().message);
  }
  if (restored.value_or(Arrival::kNone) == Arrival::kNone) return;
  feed_.Restart();
  hooks_.on_jumped(*restored == Arrival::kTied ? Jump::kTied : Jump::kCopied);
}

bool Replica::CouldReplay(std::uint64_t state_memory) const {
  return core::CouldReplay(state(), state_memory);
}

// An answer may come late, when the salvage is over.
void Replica::Consider(NodeId from, ByteView snapshot) {
  using Verdict = CopyChoice::Verdict;
  const Verdict verdict = InTouch() ? Verdict::kTakeIfFurther : choice_.Judge(from, snapshot);
  if (verdict == Verdict::kTakeIfFurther) return Restore(snapshot);
  if (verdict == Verdict::kReject || !ledger_.Replace(snapshot)) return;
  feed_.Restart();
  hooks_.on_jumped(Jump::kCopied);
}

// Peers vet each other, but the log in memory may have been written beside another folder.
Status Replica::CheckIsKin(ByteView snapshot) const {
  const FoundingId served = folder_ ? folder_->last_served : 0;
  if (state().index == 0 || served == 0 || state().IsOrSucceeds(served)) return {};
  core::Ledger other(migration::Open);
  if (Status read = other.Replace(snapshot); !read) return read;
  const FoundingId founding = other.state().founding();
  if (state().IsOrSucceeds(founding) || other.state().IsOrSucceeds(state().founding())) return {};
  return Fail(Code::kConflict,
              "the memory of {} is of founding {:016x}, but that folder is of {:016x}: start it "
              "with the folder that it last had, or with an empty one",
              NameFolders({self_.info}), founding, state().founding());
}

// The node may since have served from another folder, which is now the one that is missing.
void Replica::NoteFolder(const Past& past) {
  const bool replaced =
      past.last_served == state().founding() && !core::HasPassed(state(), past.on_disk);
  folder_ = {state().founding(), past.last_served,
             replaced ? past.on_disk : core::LandmarkOnDisk(state())};
  folder_->unseen_memory = past.unseen_memory;
  if (!hooks_.is_copy()) folder_->witnessed = choice_.Hashed();
  if (state().index == 0 || !past.unlisted.contains(state().founding())) return;
  for (const auto& [node, address] : past.unlisted.at(state().founding())) {
    unlisted_.insert(node);
    peers_.Overhear(node, address);
  }
}

// The state may since have been replaced by one that a salvage has fetched.
Bytes Replica::Provenance() const {
  const FoundingId founding = state().founding();
  return Encode(folder_.value_or(Lineage{founding, founding, core::LandmarkOnDisk(state())}));
}

core::Ledger Replica::CopyWith(std::span<const ByteView> entries) const {
  core::Ledger copy = ledger_.Copy();
  for (const ByteView entry : entries) std::ignore = copy.ApplyEntry(entry, {});
  return copy;
}

bool Replica::OutlastLosses(const std::set<NodeId>& nodes) const {
  return core::OutlastLosses(state(), nodes);
}

bool Replica::MayHaveBeenLeftBehind(const consensus::Disks& disks) const {
  const core::DiskIds ids = IdsOf(state(), disks);
  const bool left_behind = core::MayHaveBeenLeftBehind(state(), ids);
  const std::set<NodeId> forgetful = core::Forgetful(state(), ids);
  const bool vouch = core::DisksVouch(state(), forgetful);
  const auto has_answered = [&](NodeId node) { return ids.contains(node); };
  if (!vouch && !std::ranges::all_of(LaterJoiners(), has_answered)) return true;
  return std::ranges::any_of(state().nodes, [&](const core::Node& node) {
    if (node.removed || ids.contains(node.info.id)) return false;
    if (!HasLeftSince(node))
      return node.dead && (left_behind || (!vouch && forgetful.contains(node.info.id)));
    // A removal is on disk before the file shows it, so disks that vouch would know of it.
    return !node.dead && vouch;
  });
}

std::set<NodeId> Replica::MissingDisks(const consensus::Disks& disks,
                                       const std::set<NodeId>& silent) const {
  std::set<NodeId> missing = core::Forgetful(state(), IdsOf(state(), disks, silent));
  bool can_go_on = core::DisksVouch(state(), missing) || LacksOnlyIdleStandIns(disks, missing);
  for (const auto& [node, disk] : disks) {
    if (!IsOfAnotherHistory(state(), disk) || HasWithheldSteps(state(), disk)) continue;
    missing.insert(node);
    can_go_on = false;
  }
  return can_go_on ? std::set<NodeId>() : missing;
}

// After a crash, the copies on disk may lack the last steps.
std::set<NodeId> Replica::MissingMemories(const consensus::Disks& disks) const {
  const auto lasts = [](const auto& entry) { return entry.second.lasting(); };
  const bool all_last = !ledger_.migrating() && std::ranges::all_of(state().steps, lasts);
  std::set<NodeId> missing;
  for (const auto& [node, disk] : disks) {
    const UnseenMemory unseen = LineageOf(disk).unseen_memory;
    if (unseen == UnseenMemory::kAfterCrash || (unseen == UnseenMemory::kAfterStop && !all_last))
      missing.insert(node);
  }
  return missing;
}

// Nothing vouches for such a salvage, so it puts in doubt whatever only the stand-ins knew.
bool Replica::LacksOnlyIdleStandIns(const consensus::Disks& disks, std::set<NodeId> missing) const {
  for (const auto& [node, disk] : disks) {
    if (HasWithheldSteps(state(), disk)) missing.erase(node);
  }
  return has_only_withheld_steps_ && core::DisksVouch(state(), missing);
}

bool Replica::HasOnlyWithheldSteps(std::span<const ByteView> unapplied) const {
  if (!state().withheld) return false;
  core::Ledger whole = CopyWith(unapplied);
  whole.EndMigration();
  return whole.state().withheld && whole.state().steps.empty();
}

// It had joined when the cluster file's list was made, and only a removal takes a node off that.
// Release 0.1.0 did not record when a node joined.
bool Replica::HasLeftSince(const core::Node& node) const {
  const wire::NodeAddresses& listed = self_.cluster.nodes;
  const auto [founding, index] = self_.cluster.listed_at;
  const bool joined_before = node.joined_at == 0
                                 ? !state().IsOrSucceeds(kUnnamedFounding)
                                 : state().IsOrSucceeds(founding) && node.joined_at <= index;
  return joined_before && !listed.empty() && !listed.contains(node.info.id);
}

std::set<NodeId> Replica::LaterJoiners() const {
  std::set<NodeId> nodes = unlisted_;
  for (const core::Node& node : state().nodes) nodes.erase(node.info.id);
  return nodes;
}

consensus::Roster Replica::RosterFor(const std::set<NodeId>& members,
                                     std::span<const ByteView> unapplied) {
  has_only_withheld_steps_ = HasOnlyWithheldSteps(unapplied);
  consensus::Roster roster{.others = peers_.Acquaintances()};
  for (const NodeId node : members) roster.living[node] = kNoNode;
  for (const auto& [node, address] : self_.cluster.Contacts()) roster.living[node] = kNoNode;
  for (const NodeId node : LaterJoiners()) {
    if (!roster.living.contains(node)) roster.dead.insert(node);
  }
  for (const core::Node& node :
       unapplied.empty() ? state().nodes : std::vector(CopyWith(unapplied).state().nodes)) {
    const NodeId id = node.info.id;
    if (id == kNoNode) continue;
    if (id >= state().nodes.size()) peers_.Learn(id, node.info.control);
    if (node.removed || node.dead || HasLeftSince(node)) {
      roster.living.erase(id);
      (node.removed ? roster.others : roster.dead).insert(id);
    } else {
      roster.living[id] = state().by_racks ? node.rack : node.domain;
    }
  }
  return roster;
}

// Entries that were never applied may never have been committed. They only narrow what is in doubt,
// and are left out if steps are kept.
Bytes Replica::Salvage(std::span<const ByteView> unapplied, const consensus::Disks& disks,
                       const consensus::Lack& lack, LogIndex first_index) {
  core::NewEra next{first_index, NextEra(state().era, self_.loop.Random())};
  next.disks = IdsOf(state(), disks, lack.silent);
  next.keeps_in_doubt = lack.fences;
  const bool founds_anew = lack.fences || impasse_.AtStake(lack) == LossAtStake::kEveryStep;
  for (const NodeId node : lack.disks) next.disks[node] = core::kNoDisk;
  const std::set<NodeId> forgetful = core::Forgetful(state(), next.disks);
  next.vouched = !founds_anew && core::DisksVouch(state(), forgetful);
  next.tied = choice_.IsTied(disks);
  if (founds_anew) {
    next.era = EraAfterLeap(state().era, self_.loop.Random());
    next.accepted = {.founding = NewFounding(self_.loop.Random()), .silent = lack.silent};
    for (const NodeId node : lack.Nodes()) {
      next.accepted->stand_ins[node] = disks.contains(node) ? disks.at(node).id : core::kNoDisk;
    }
  }
  const bool keeps_steps = next.vouched || next.keeps_in_doubt;
  core::Ledger copy = CopyWith(keeps_steps ? std::span<const ByteView>() : unapplied);
  copy.EndMigration();
  const std::size_t known = copy.state().steps.size();
  copy.Salvage(next);
  const std::size_t kept = copy.state().steps.size();
  std::string what = fmt::format("the {} that were sent to flash", kept);
  if (next.keeps_in_doubt) {
    what = fmt::format("the {} that are complete, in doubt, since nodes {} are gone", kept,
                       fmt::join(lack.silent, ", "));
  } else if (!next.vouched) {
    what = fmt::format("none, because nodes {} have lost their disks too",
                       fmt::join(next.accepted ? lack.disks : forgetful, ", "));
  }
  spdlog::error("the ledger's last entries are lost; of the {} steps that it knows, it keeps {}",
                known, what);
  return copy.Snapshot();
}

}  // namespace sluice::node
