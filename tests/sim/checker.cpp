#include "sim/checker.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "core/budget/dormancy.h"
#include "core/cluster/disk_copies.h"
#include "core/cluster/domains.h"
#include "core/cluster/room.h"
#include "core/ledger.h"
#include "core/steps/moves.h"
#include "core/streams/attempts.h"
#include "core/sums.h"
#include "node/replication/disk_copy.h"
#include "protocol/declaration.h"
#include "sim/dataset.h"
#include "sim/undone_releases.h"
#include "store/flash/segment.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

// Replicas that differ go on differing, so comparing them at some indices is enough.
constexpr LogIndex kCompareEvery = 3;

std::uint64_t EvictedBytes(const core::StagedStep& staged) {
  std::uint64_t bytes = 0;
  for (const auto& [node, share] : staged.storage.shares) bytes += share.evicted;
  return bytes;
}

// In its own view. It may also have an old copy of a fragment that has moved.
bool IsPlacedOn(const Machine& machine, const FragmentId& id) {
  const core::StagedStep* staged = machine.node->ledger().state().FindStep(id.generation);
  const auto placement =
      staged != nullptr ? staged->contents.placements.Find(id.put) : std::nullopt;
  return !placement || placement->nodes[id.index] == machine.id;
}

// Its flash may have more of the step than its store has seen.
bool HasYetToRead(const Machine& machine, Generation generation) {
  return machine.paths_at_start.flash == Leads::kToBareMountPoint || machine.misses_flash ||
         machine.node->store().Scanning(generation);
}

std::uint64_t FreeOrEvictable(const core::State& state, const Machine& machine) {
  const NodeUsage usage = machine.node->Usage();
  std::uint64_t room = usage.memory_capacity - usage.memory_used;
  for (const core::StagedStep& staged : std::views::values(state.steps)) {
    const core::Share share = staged.ShareOf(machine.id);
    if (staged.MayLeaveMemory()) room += share.spilled - share.evicted;
  }
  return room;
}

bool IsAborted(const core::State& state, const core::StagedStep& staged) {
  if (const core::Stream* stream = state.FindStream(staged.stream))
    return stream->history.aborted.contains(staged.step);
  return state.dormant.Find(staged.stream) != nullptr &&
         core::Recall(state, staged.stream).history.aborted.contains(staged.step);
}

bool HasOnlyFilesOfEarlierEras(const Machine& machine) {
  const store::Store& store = machine.node->store();
  const core::State& state = machine.node->ledger().state();
  return state.kept_files && store.Usage().memory_used == 0 &&
         std::ranges::all_of(store.Generations(), [&](Generation generation) {
           return generation <= state.kept_files->through;
         });
}

}  // namespace

void Checker::Look() {
  const LogIndex index_before = index_;
  bool stores_changed = false;
  sightings_.resize(cluster_.machines().size());
  for (const Machine& machine : cluster_.machines()) {
    if (!machine.node) continue;
    const core::Ledger& ledger = machine.node->ledger();
    const LogIndex index = ledger.state().index;
    if (std::exchange(sightings_[machine.id].index, index) != index) LookAtLedger(machine, ledger);
  }
  for (const Machine& machine : cluster_.machines()) {
    if (!machine.node) continue;
    Sighting& seen = sightings_[machine.id];
    const NodeUsage now = machine.node->store().Usage();
    const std::array usage{now.memory_used, now.flash_used, now.received_bytes};
    const bool restarted = std::exchange(seen.starts, machine.starts) != machine.starts;
    // A fragment takes its room before it is whole, so the ledger may be the first sign of it.
    if (std::exchange(seen.usage, usage) != usage || restarted || index_ != index_before) {
      TakeInventory(machine, seen, restarted);
      stores_changed = true;
    }
  }
  if (stores_changed) CheckFragments();
  if (std::exchange(history_version_, history_.version) != history_.version ||
      index_ != index_before) {
    CheckHistory();
  }
}

void Checker::LookAtLedger(const Machine& machine, const core::Ledger& ledger) {
  const LogIndex index = ledger.state().index;
  const Era era = ledger.state().era;
  if (index == 0) return;
  if (ledger.state().loan_bytes > 0 && index > index_) report_.Count("reached: ledger borrows");
  if (index % kCompareEvery == 0) {
    const Digest digest = DigestOf(ledger.Snapshot());
    report_.Require(digests_.try_emplace({era, index}, digest).first->second == digest,
                    "replicas: {} differs from another at index {}", machine.address, index);
  }
  report_.Require(one_history_.Admits(ledger.state()), "{} has a second history of the ledger",
                  machine.address);
  const bool new_era = eras_.insert(era).second;
  if (new_era) EnterEra(ledger.state());
  if (new_era || (era == era_ && index > index_)) Advance(ledger.state());
}

void Checker::AllowLoss() {
  loss_allowed_ = true;
  lasting_.clear();
}

void Checker::ExpectEvictedStepsToLast(const std::vector<Machine*>& wiped) {
  const auto on_flash = [&](NodeId node, const FragmentId& id) {
    const Machine& machine = cluster_.machines()[node];
    return !machine.gone && std::ranges::count(wiped, &machine) == 0 &&
           sightings_[node].data_losses == machine.data_losses &&
           sightings_[node].on_flash.contains(id);
  };
  // Until its holder has synced a fragment, the copy of an earlier holder stands in for it.
  const auto kept = [&](const core::StagedStep& staged, NodeId holder, const FragmentId& id) {
    if (sightings_[holder].on_flash.contains(id)) return on_flash(holder, id);
    return staged.flash.owed.contains(holder) &&
           std::ranges::any_of(cluster_.machines(),
                               [&](const Machine& one) { return on_flash(one.id, id); });
  };
  for (const auto& [name, staged] : steps_) {
    bool lasts = staged.complete() && evicted_.contains(staged.generation);
    for (const core::PlacementView placement : staged.contents.placements) {
      std::uint32_t missing = 0;
      for (std::uint32_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
        if (fragment % placement.striping.width() == 0) missing = 0;
        const NodeId node = placement.nodes[fragment];
        if (node == kNoNode || kept(staged, node, {staged.generation, placement.put, fragment}))
          continue;
        if (++missing > placement.striping.parity) lasts = false;
      }
    }
    if (!lasts) continue;
    report_.Count("reached: evicted step meets a reboot", staged.Name());
    lasting_.insert(name);
  }
}

void Checker::ExpectStepsOnFlashToLast(const ClusterStatus& status) {
  for (const auto& [name, staged] : steps_) {
    const auto said = [&, &held = staged](const BufferStatus& step) {
      return step.stream == held.stream && step.step == held.step &&
             step.attempt == core::AttemptOf(held.epoch) &&
             (step.durable || step.flash_bytes == held.contents.stored_bytes) &&
             (step.state == BufferState::kReady || step.state == BufferState::kReading);
    };
    if (staged.contents.stored_bytes == 0 || std::ranges::none_of(status.buffers, said)) continue;
    report_.Count("reached: step said to be on flash meets a reboot", staged.Name());
    lasting_.insert(name);
  }
}

void Checker::ExpectCompleteStepsToStay() {
  staying_.emplace();
  for (const Machine& machine : cluster_.machines()) {
    if (!machine.node || machine.node->ledger().state().era != era_) continue;
    for (const auto& [generation, staged] : machine.node->ledger().state().steps) {
      if (staged.complete()) staying_->insert(NameOf(staged));
    }
  }
}

void Checker::NoteStepsInDoubt(const core::State& state) {
  report_.Require(staying_.has_value(), "voters were given up, though nobody had named them");
  std::set<StepName> missed = std::exchange(staying_, std::nullopt).value_or(std::set<StepName>());
  for (const core::StagedStep& staged : std::views::values(state.steps)) {
    const StepName name = NameOf(staged);
    StepHistory& step = history_.steps.at(name);
    report_.Count("reached: step is kept in doubt", staged.Name());
    if (step.aborted_at || UndoesRelease(staged, step))
      report_.Count("reached: step in doubt had ended", staged.Name());
    missed.erase(name);
    history_.in_doubt[name] = history_.EpochOf(name.stream) + 1;
    step.aborted_at.reset();
    step.released_by_subscribers.clear();
    for (StepHistory::Group& group : step.groups) group.released.clear();
  }
  for (const StepName& name : missed) {
    report_.Require(history_.MayBeGone(name), "{} was complete on a survivor, but was not kept",
                    core::NameOf(name.stream, name.step));
  }
}

Checker::Files Checker::FilesOf(Machine& machine) {
  Disk& disk = machine.disk;
  const auto copy = disk.ledger.files().find(node::DiskCopy::kName);
  return {copy == disk.ledger.files().end() ? Bytes() : copy->second,
          disk.flash.counts().writes + disk.new_flash.counts().writes,
          disk.flash.UsedBytes() + disk.new_flash.UsedBytes()};
}

void Checker::ExpectStandstill() {
  standstill_.clear();
  for (Machine& machine : cluster_.machines()) standstill_.push_back(FilesOf(machine));
}

void Checker::CheckStandstill() {
  for (std::size_t id = 0; id < standstill_.size(); ++id) {
    const Files& then = standstill_[id];
    const Files now = FilesOf(cluster_.machines()[id]);
    report_.Require(now.ledger_copy == then.ledger_copy,
                    "n{} wrote the ledger while the cluster waited for a salvage", id);
    report_.Require(now.flash_writes == then.flash_writes,
                    "n{} wrote to flash while the cluster waited for a salvage", id);
    report_.Require(now.flash_bytes == then.flash_bytes,
                    "n{} deleted a spill file while the cluster waited for a salvage", id);
  }
}

void Checker::EnterEra(const core::State& state) {
  era_ = state.era;
  standstill_.clear();
  if (eras_.size() == 1) return;
  report_.Require(salvage_allowed_, "the ledger was salvaged, though it had not been lost");
  report_.Count("reached: ledger salvaged");
  const bool consented = cluster_.Now() >= accepts_loss_from_;
  report_.Require(state.Continues(state.vouched_since) || consented,
                  "a salvage went on without enough disks, though nobody had accepted that");
  if (state.LossAcceptedAt() == state.era_began_at) {
    report_.Count("reached: loss accepted");
    ++history_.losses_accepted;
    if (consented) lasting_.clear();
  }
  if (state.doubted_before == state.era_began_at) NoteStepsInDoubt(state);
  history_.survivors = lasting_;
  for (const core::StagedStep& staged : std::views::values(state.steps)) {
    const StepName name = NameOf(staged);
    report_.Count("reached: step survives a salvage", staged.Name());
    report_.Require(name.step < history_.RewoundTo(name.stream, name.epoch),
                    "{} came back after it was rewound", staged.Name());
    report_.Require(!history_.steps.at(name).aborted_at, "{} came back after it was aborted",
                    staged.Name());
    report_.Require(!UndoesRelease(staged, history_.steps.at(name)),
                    "{} came back after it was released", staged.Name());
    history_.survivors.insert(name);
  }
  for (const StreamPlan& stream : plan_.streams) history_.Begin(stream.name, era_, kMaxStep);
}

StepName Checker::NameOf(const core::StagedStep& staged) const {
  return history_.NameOf(staged.stream, staged.step, history_.Count(staged.stream, staged.epoch));
}

void Checker::Advance(const core::State& state) {
  const std::string wrong = core::WrongSums(state);
  report_.Require(wrong.empty(), "sums at index {}: {}", state.index, wrong);
  for (const core::Node& node : state.nodes) {
    const bool stuck = node.repair.unspilled_bytes > 0;
    if (stuck && node.repair_reported_at > index_) report_.Count("reached: repair awaits flash");
  }
  for (const auto& [name, stream] : state.streams) {
    CheckWriters(name, stream);
    NoteRewinds(name, stream);
  }
  // In a full ledger, a stream may go dormant in the very entry that rewinds it.
  for (const StreamPlan& stream : plan_.streams) {
    if (state.dormant.Find(stream.name) == nullptr) continue;
    NoteRewinds(stream.name, core::Recall(state, stream.name));
  }
  const auto earlier = std::exchange(steps_, {});
  for (const auto& [generation, recorded] : state.steps) {
    const StepName name = NameOf(recorded);
    const core::StagedStep& staged =
        steps_.emplace(name, WithCatalog(state, recorded)).first->second;
    if (staged.flash.needs_left_copies()) rescued_.insert(generation);
    for (const core::PlacementView placement : staged.contents.placements)
      CheckStriping(staged, placement);
    // A salvaged state follows from some copy on disk, and not from the one that was seen last.
    if (const auto before = earlier.find(name);
        before != earlier.end() && state.index != state.era_began_at) {
      CheckEviction(before->second, staged, state.index == index_ + 1);
    }
    if (EvictedBytes(staged) > 0 && evicted_.insert(generation).second) {
      report_.Count("reached: buffer evicted", staged.Name());
    }
  }
  for (const auto& [name, staged] : earlier) {
    report_.Require(steps_.contains(name) || history_.MayBeGone(name),
                    "promise 3: {} was freed before all its consumers released it", staged.Name());
    if (!steps_.contains(name) && !staged.complete() && IsAborted(state, staged) &&
        !history_.steps.at(name).aborting) {
      report_.Count("reached: the leader aborts a step", staged.Name());
      StepHistory& step = history_.steps.at(name);
      step.aborted_unasked = true;
      for (const core::GroupProgress& group : staged.holders.groups) {
        if (!group.released.full()) step.owed_that_news.insert(group.subscriber);
      }
    }
  }
  index_ = state.index;
  disks_covered_ = core::DisksThatMayBeLost(state);
}

core::StagedStep Checker::WithCatalog(const core::State& state, core::StagedStep staged) {
  if (staged.catalog.returned_at > index_) report_.Count("reached: catalog returns", staged.Name());
  if (staged.storage.moved_at > std::max(index_, staged.catalog.returned_at) &&
      staged.catalog.returned_at > 0) {
    report_.Count("reached: fragment moves in a returned catalog");
  }
  const core::Edition* edition = state.catalogs.FindEdition(staged.generation);
  if (edition == nullptr) return staged;
  const core::StagedStep& whole =
      editions_.try_emplace({staged.generation, edition->cut_at}, staged).first->second;
  report_.Require(whole.catalog.present(), "the catalog of {} left unseen", staged.Name());
  if (staged.catalog.present()) {
    report_.Require(Encode(staged.contents.placements) == Encode(whole.contents.placements),
                    "the placements of {} are not those of its edition", staged.Name());
    return staged;
  }
  if (state.catalogs.Find(staged.generation)->left_at > index_)
    report_.Count("reached: catalog put away", staged.Name());
  if (state.index == state.era_began_at) report_.Count("reached: catalog is away at a salvage");
  staged.contents.puts = whole.contents.puts;
  staged.contents.placements = whole.contents.placements;
  staged.contents.batches = whole.contents.batches;
  staged.lookups = whole.lookups;
  return staged;
}

void Checker::NoteRewinds(const std::string& name, const core::Stream& stream) {
  const core::Epochs& epochs = stream.epochs;
  for (const core::PastRewind& rewind : core::RewindsSince(epochs, epochs.attempt_at_era)) {
    history_.Begin(name, epochs.era + core::AttemptBegunBy(epochs, rewind), rewind.first);
  }
}

void Checker::CheckWriters(const std::string& name, const core::Stream& stream) {
  for (const auto& [rank, lease] : stream.writers.leases.All()) {
    const auto newest = history_.writers.find({name, rank});
    report_.Require(newest == history_.writers.end() || newest->second == lease.token,
                    "an older writer took the lease of rank {} of {}", rank, name);
  }
}

// Unless `after` is the very next state, the step may have been at rest in between.
void Checker::CheckEviction(const core::StagedStep& before, const core::StagedStep& after,
                            bool next_entry) {
  if (EvictedBytes(after) <= EvictedBytes(before)) return;
  const bool read =
      after.complete() && std::ranges::any_of(after.opens.pins, [&](const auto& pin) {
        return next_entry || (before.complete() && before.opens.pins.contains(pin.first));
      });
  report_.Require(!read && after.complete(), "eviction rule: {} was evicted while it was being {}",
                  after.Name(), read ? "read" : "filled");
}

void Checker::CheckStriping(const core::StagedStep& staged, const core::PlacementView& placement) {
  const Striping& striping = placement.striping;
  bool sound = striping.parity == plan_.policy.parity;
  // Nodes that were given up together are replaced only afterwards, so their hosts are free.
  const auto is_given_up = [&](NodeId node) {
    return cluster_.machines()[node].gone && history_.in_doubt.contains(NameOf(staged));
  };
  for (std::size_t fragment = 0; sound && fragment < striping.fragments(); ++fragment) {
    const NodeId node = placement.nodes[fragment];
    sound = (node == kNoNode) == (striping.Span(fragment) == 0);
    if (node == kNoNode || rescued_.contains(staged.generation) || is_given_up(node)) continue;
    for (std::size_t other = fragment - fragment % striping.width(); other < fragment; ++other) {
      const NodeId neighbour = placement.nodes[other];
      sound = sound && (neighbour == kNoNode || is_given_up(neighbour) ||
                        cluster_.machines()[neighbour].host != cluster_.machines()[node].host);
    }
  }
  if (!sound) {
    report_.Require(false, "promise 2: a put of {} would not survive a host's loss", staged.Name());
  }
  if (plan_.policy.survive_rack) CheckRacks(staged, placement);
}

// Only repair may crowd a rack.
void Checker::CheckRacks(const core::StagedStep& staged, const core::PlacementView& placement) {
  for (std::uint64_t index = 0; index < placement.striping.stripes(); ++index) {
    std::map<std::string_view, std::uint32_t> by_rack;
    for (const NodeId node : placement.StripeAt(index)) {
      if (node == kNoNode || ++by_rack[cluster_.machines()[node].rack] <= plan_.policy.parity)
        continue;
      report_.Require(staged.storage.moved_at != 0, "a put of {} would not survive a rack's loss",
                      staged.Name());
      ++report_.counts["reached: repair crowds a rack"];
    }
  }
}

void Checker::TakeInventory(const Machine& machine, Sighting& seen, bool restarted) {
  const store::Store& store = machine.node->store();
  const auto before = std::exchange(seen.in_memory, {});
  const auto on_flash_before = std::exchange(seen.on_flash, {});
  const auto unverified_before = std::exchange(seen.unverified, {});
  for (const Generation generation : store.Generations()) {
    for (const store::HeldFragment& held : store.Inventory(generation)) {
      seen.in_memory.emplace(held.id, held.in_memory);
      if (held.on_flash) seen.on_flash.insert(held.id);
      if (held.unverified) seen.unverified.insert(held.id);
      if (held.in_memory || restarted || evicted_.contains(generation)) continue;
      const auto was = before.find(held.id);
      const bool live = std::ranges::count(std::views::values(steps_), generation,
                                           &core::StagedStep::generation) > 0;
      if (!live || was == before.end() || !was->second || !IsPlacedOn(machine, held.id)) continue;
      report_.Require(
          unverified_before.contains(held.id) && ++seen.found_bad <= machine.arena_flips,
          "eviction rule: {} gave up memory of a buffer that was not evicted", machine.address);
    }
  }
  const bool same_disk =
      std::exchange(seen.data_losses, machine.data_losses) == machine.data_losses;
  for (const auto& [id, in_memory] : before) {
    if (restarted && !in_memory) seen.unread.insert(id);
  }
  std::erase_if(seen.unread, [&](const FragmentId& id) {
    const bool may_be_unread = machine.flash_has_failed || HasYetToRead(machine, id.generation);
    return !same_disk || !may_be_unread || seen.in_memory.contains(id);
  });
  for (const FragmentId& id : seen.unread) seen.in_memory.emplace(id, false);
  for (const FragmentId& id : on_flash_before) {
    if (HasYetToRead(machine, id.generation)) seen.on_flash.insert(id);
  }
}

void Checker::CheckFragments() {
  flash_harmed_ |=
      loss_allowed_ || std::ranges::any_of(cluster_.machines(), [](const Machine& one) {
        return one.data_losses > 0 || one.flash_has_failed;
      });
  for (const auto& [name, staged] : steps_) {
    for (const core::PlacementView placement : staged.contents.placements) {
      CheckStripes(staged, placement);
      if (flash_harmed_) continue;
      CheckSynced(staged, placement);
      if (staged.flash.was_whole()) CheckStaysOnFlash(staged, placement);
    }
  }
}

void Checker::CheckSynced(const core::StagedStep& staged, const core::PlacementView& placement) {
  for (std::uint32_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    const NodeId node = placement.nodes[fragment];
    if (node == kNoNode || staged.flash.PartOf(node) != core::PartOnFlash::kSynced ||
        sightings_[node].on_flash.contains({staged.generation, placement.put, fragment})) {
      continue;
    }
    report_.Require(false, "n{}'s part of {} is recorded as synced, but is not all on its flash",
                    node, staged.Name());
  }
}

// As if every host rebooted after each event, whatever has been drained, paused or repaired.
void Checker::CheckStaysOnFlash(const core::StagedStep& staged,
                                const core::PlacementView& placement) {
  for (std::uint32_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    const auto has_it = [&](const Machine& machine) {
      return !machine.gone &&
             sightings_[machine.id].on_flash.contains({staged.generation, placement.put, fragment});
    };
    if (placement.nodes[fragment] == kNoNode || std::ranges::any_of(cluster_.machines(), has_it)) {
      continue;
    }
    report_.Require(false, "{} was on flash, but fragment {} of a put is on none any more",
                    staged.Name(), fragment);
  }
}

void Checker::CheckStripes(const core::StagedStep& staged, const core::PlacementView& placement) {
  std::uint32_t missing = 0;
  for (std::uint32_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    if (fragment % placement.striping.width() == 0) missing = 0;
    const NodeId node = placement.nodes[fragment];
    if (node == kNoNode) continue;
    const Machine& machine = cluster_.machines()[node];
    const bool held =
        sightings_[node].in_memory.contains({staged.generation, placement.put, fragment});
    if (held && !(machine.gone && machine.data_losses > 0)) continue;
    report_.Require(machine.data_losses + machine.reboots > 0,
                    "promise 2: {} lacks fragment {} of a put of {}", machine.address, fragment,
                    staged.Name());
    if (++missing <= placement.striping.parity) continue;
    report_.Require(loss_allowed_, "promise 2: a stripe of {} has lost {} fragments", staged.Name(),
                    missing);
    lost_.insert(NameOf(staged));
  }
}

void Checker::CheckHistory() {
  for (const auto& [name, step] : history_.steps) {
    if (step.reported_lost && !lost_.contains(name) && !history_.LostInSalvage(name)) {
      report_.Require(false, "{} was reported lost, but its parity covers what is gone",
                      core::NameOf(name.stream, name.step));
    }
    report_.Require(!step.reported_lost || !lasting_.contains(name),
                    "step {} of {} had left memory, but was lost in a reboot", name.step,
                    name.stream);
    if (const auto staged = steps_.find(name); staged != steps_.end()) {
      CheckStep(step, staged->second);
    } else if (step.IsDeclared() && !history_.MayBeGone(name)) {
      report_.Require(false, "promise 2: {} was acknowledged, but is not in the ledger",
                      core::NameOf(name.stream, name.step));
    }
  }
}

void Checker::CheckStep(const StepHistory& step, const core::StagedStep& staged) {
  const StreamPlan& stream = *step.stream;
  const std::string name = staged.Name();
  report_.Require(!staged.complete() || step.MayBeComplete(),
                  "promise 1: {} is complete before every participant has sealed", name);
  std::vector<std::uint64_t> recorded(step.producers.size());
  const core::StepContents& contents = staged.contents;
  std::vector<bool> used(contents.placements.size());
  for (std::uint32_t put = 0; put < contents.puts.size(); ++put) {
    const core::Tiling& tiles = staged.tiles();
    const core::Tiling::Tile tile = tiles.Find(tiles.DigestAt(contents.puts[put].slot)).value();
    recorded[contents.puts[put].participant] += tile.bytes - tile.table_bytes;
    const core::Batches::Stored stored = contents.batches.StoredAt(put);
    report_.Require(stored.start + tile.bytes <= contents.PlacementOf(put).striping.bytes,
                    "a put of {} is outside its stripes", name);
    used.at(stored.placement) = true;
  }
  report_.Require(std::ranges::count(used, false) == 0, "{} keeps stripes that hold no put", name);
  if (!contents.batches.sharers.empty()) report_.Count("reached: puts share their stripes", name);
  if (!contents.batches.series.empty()) report_.Count("reached: puts form a series", name);
  if (!contents.batches.listed.empty()) report_.Count("reached: puts share a table", name);
  for (Rank rank = 0; rank < recorded.size(); ++rank) {
    const auto [attempted, acknowledged, repeat_was_refused] = step.producers[rank];
    // A new run's seal counts only once that run has repeated the last one's puts.
    const bool sealed = staged.sealed.Has(rank) || (repeat_was_refused && staged.repeats.awaited);
    report_.Require(recorded[rank] >= BytesPut(stream, rank, acknowledged) &&
                        (acknowledged < stream.puts_per_rank || sealed),
                    "promise 2: {} lacks an acknowledged put of rank {}", name, rank);
    report_.Require(recorded[rank] <= BytesPut(stream, rank, attempted),
                    "promise 3: {} holds more of rank {} than it put", name, rank);
  }
}

// Repair leaves admitted steps their room. What it brings `off_flash` into memory also leaves the
// next step of each stream that has no backlog on flash. See core/windows/grants.h.
std::uint64_t Checker::RoomBesideNextSteps(const core::State& state, bool off_flash) const {
  std::uint64_t kept = 0;
  for (const auto& [name, stream] : state.streams) {
    std::size_t evicted = 0;
    for (const Generation generation : std::views::values(stream.steps.live)) {
      kept += state.steps.at(generation).room.promised_bytes;
      evicted += state.steps.at(generation).evicted() ? 1 : 0;
    }
    if (off_flash && evicted <= 1 && !stream.closed()) {
      kept += core::ReservationFor(state, stream.newest.expected_bytes, stream.newest.participants);
    }
  }
  if (kept == 0) return std::numeric_limits<std::uint64_t>::max();
  std::uint64_t free = 0;
  for (const Machine& machine : cluster_.machines()) {
    if (!machine.node) continue;
    // Less than a fragment is of no use to a step.
    free +=
        core::Excess(FreeOrEvictable(state, machine), StoredBytes(state.policy.max_fragment_bytes));
  }
  return core::Excess(free, kept);
}

void Checker::CheckRepairIsStarved() {
  LogState();
  for (const Machine& machine : cluster_.machines()) {
    if (!machine.node || !machine.node->Leading()) continue;
    const core::State& state = machine.node->ledger().state();
    for (const auto& [generation, recorded] : state.steps) {
      const core::StagedStep staged = WithCatalog(state, recorded);
      for (const core::PlacementView placement : staged.contents.placements)
        CheckStarved(state, staged, placement);
    }
  }
}

void Checker::CheckStarved(const core::State& state, const core::StagedStep& staged,
                           const core::PlacementView& placement) {
  for (std::uint32_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    const bool misplaced = core::Misplaced(state, placement, fragment);
    const std::uint64_t bytes = StoredBytes(placement.Length(fragment));
    for (const Machine& machine : cluster_.machines()) {
      if (!machine.node || machine.id >= state.nodes.size()) continue;
      const bool could_take = misplaced ? core::CanAdopt(state, placement, fragment, machine.id)
                                        : placement.nodes[fragment] == machine.id &&
                                              !sightings_[machine.id].in_memory.contains(
                                                  {staged.generation, placement.put, fragment});
      const NodeUsage usage = machine.node->Usage();
      std::uint64_t room = FreeOrEvictable(state, machine);
      // What is on a draining node's flash moves only to flash, where it takes a file of its own.
      if (misplaced && core::MovesOnFlash(state, staged, placement.nodes[fragment])) {
        const std::uint64_t taken = usage.flash_used + store::SegmentBytesFor(1);
        room = std::min(room, usage.flash_capacity - std::min(usage.flash_capacity, taken));
      }
      if (misplaced && could_take) {
        const bool off_flash = staged.ShareOf(placement.nodes[fragment]).evicted > 0 &&
                               !core::HasFlashFor(state.nodes[machine.id], bytes);
        room = std::min(room, RoomBesideNextSteps(state, off_flash));
      }
      report_.Require(!could_take || room < bytes, "repair of {} is stuck, though {} has room",
                      staged.Name(), machine.address);
    }
  }
}

void Checker::LogState() const {
  for (const Machine& machine : cluster_.machines()) {
    if (!machine.node) continue;
    const NodeUsage usage = machine.node->Usage();
    spdlog::info("= {} on {} at index {}: memory {} of {}, flash {}", machine.address, machine.host,
                 sightings_[machine.id].index, usage.memory_used, usage.memory_capacity,
                 usage.flash_used);
  }
  for (const auto& [name, staged] : steps_) {
    std::string shares;
    for (const auto& [node, share] : staged.storage.shares) {
      shares += fmt::format(" n{} {}/{}/{}", node, share.bytes, share.spilled, share.evicted);
    }
    spdlog::info("= {} is {}, reserved {}, spill order {}; stored/spilled/evicted:{}",
                 staged.Name(), StateName(staged.state()), staged.room.reservation.value_or(0),
                 staged.flash.order, shares);
    for (std::size_t place = 0; place < staged.holders.groups.size(); ++place) {
      const core::RankSet& released = staged.holders.groups[place].released;
      if (released.full()) continue;
      spdlog::info("=   held by {}, ranks {}", staged.GroupName(place),
                   fmt::join(released.FirstAbsent(), ", "));
    }
  }
}

std::string Checker::Leftovers() const {
  return LeftoversBut([](const Machine&) { return false; });
}

std::string Checker::LeftoversOfThisEra() const { return LeftoversBut(HasOnlyFilesOfEarlierEras); }

std::string Checker::LeftoversBut(bool (*excused)(const Machine&)) const {
  if (!steps_.empty()) return steps_.begin()->second.Name() + " is not freed";
  for (const Machine& machine : cluster_.machines()) {
    if (!machine.node || machine.gone) continue;
    if (sightings_[machine.id].index != index_) return machine.address + " is behind";
    const NodeUsage usage = machine.node->store().Usage();
    if (usage.memory_used + usage.flash_used + machine.disk.flash.UsedBytes() > 0 &&
        !excused(machine)) {
      return fmt::format("{} holds {} bytes in memory and {} on flash, in files of {}",
                         machine.address, usage.memory_used, usage.flash_used,
                         machine.disk.flash.UsedBytes());
    }
  }
  return {};
}

}  // namespace sluice::sim
