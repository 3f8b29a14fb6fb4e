#include "core/steps/lifecycle.h"

#include <algorithm>
#include <ranges>

#include <boost/container/small_vector.hpp>

#include "base/growth.h"
#include "core/budget/backlog_loan.h"
#include "core/budget/line.h"
#include "core/budget/metadata_room.h"
#include "core/budget/pools.h"
#include "core/budget/reckoning.h"
#include "core/catalogs/catalog_rules.h"
#include "core/cluster/disk_copies.h"
#include "core/records/metadata.h"
#include "core/steps/groups.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/steps/workers.h"
#include "core/streams/beginnings.h"
#include "core/streams/gaps.h"
#include "core/streams/history.h"
#include "core/streams/holders.h"
#include "core/streams/news.h"
#include "core/streams/releasers.h"
#include "core/streams/roster.h"
#include "core/windows/quotas.h"
#include "core/windows/window.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// A producer's retry can lag by only as many steps as can be freed without it.
constexpr std::size_t kRememberedSteps = 3;

StagedStep TakeOut(State& state, StagedStep& staged) {
  if (staged.lasting()) state.disk_due = state.index;  // Its files stay until then.
  state.Touch(staged);
  state.changes->progress[staged.generation].freed = StandingOf(staged);
  state.changes->evicted.erase(staged.generation);  // Admission may evict a step, and then skip it.
  ForgetCatalog(state, staged);
  staged.room.reservation = 0;
  staged.metadata.short_of.reset();
  state.DropShares(staged);
  state.index_bytes -= std::exchange(staged.metadata.index, 0);
  ReckonStep(state, staged);
  if (staged.catalog.present()) AbandonOvergrownTiling(state, staged);
  Stream& stream = state.streams.at(staged.stream);
  stream.steps.live.erase(staged.step);
  stream.steps.with_catalogs->erase(staged.step);
  stream.steps.unfinished.erase(staged.step);
  stream.subscriptions.waiting.Erase(staged.step);
  NoteFreed(stream, staged.step);
  NoteNotHeld(stream, staged);
  staged.freed_as = ++stream.history.freed_steps;
  ReckonSettled(state, staged);
  Check(state.steps.size() > 1 || state.settled_metadata == 0, "only live steps are settled");
  UpdateLine(state, stream);
  return std::move(state.steps.extract(staged.generation).mapped());
}

void Remember(State& state, StagedStep staged) {
  if (!staged.catalog.present()) return LetGoOfMetadata(state, staged);
  staged.contents.placements = {};
  staged.contents.batches.sharers = std::vector<Batches::Stored>();
  const std::uint64_t before = std::exchange(staged.metadata.puts, RememberedPutsMetadata(staged));
  state.metadata_bytes -= before - staged.metadata.puts;

  Stream& stream = state.streams.at(staged.stream);
  stream.steps.remembered[staged.step] = staged.generation;
  state.remembered.emplace(staged.generation, std::move(staged));
  if (stream.steps.remembered.size() > kRememberedSteps) {
    const auto by_age = [&](Generation one) { return state.remembered.at(one).freed_as; };
    ForgetRemembered(state,
                     std::ranges::min(std::views::values(stream.steps.remembered), {}, by_age));
  }
  const std::uint64_t budget = MetadataBudget(state);
  while (
      state.metadata_bytes > budget / 2 && state.remembered.size() > 1 &&
      (state.remembered.size() > stream.steps.remembered.size() || state.metadata_bytes > budget)) {
    if (ForgetUnawaited(state, std::max<std::size_t>(stream.steps.remembered.size(), 1))) continue;
    if (state.metadata_bytes <= budget) return;
    ForgetRemembered(state, state.remembered.begin()->first);
  }
}

bool IsKept(const Stream& stream, const StagedStep& staged) {
  return staged.declaration().keep_newest && staged.step == stream.steps.live.rbegin()->first &&
         !FirstReleasedFrom(stream, staged.step);
}

// It also adds up the lengths of the fragments that are no parity.
auto StoredByChoice(const PlacementView& placement, std::uint64_t& packed_bytes) {
  const Striping& striping = placement.striping;
  const PackedNodes& nodes = placement.nodes.packed;
  boost::container::small_vector<std::uint64_t, 16> stored(nodes.choices());
  for (std::size_t stripe = 0, fragment = 0; fragment < nodes.size(); ++stripe) {
    for (std::uint32_t column = 0; column < striping.width(); ++column, ++fragment) {
      const std::uint64_t length = LengthOf(striping, placement.lengths, stripe, column);
      if (length > 0) stored[nodes.PlaceOf(fragment)] += StoredBytes(length);
      if (column < striping.data) packed_bytes += length;
    }
  }
  return stored;
}

void RecordPlacement(State& state, StagedStep& staged, const PackedPlacement& placement) {
  const std::uint64_t index_bytes = IndexMetadata(state, staged, placement.striping);
  staged.metadata.index += index_bytes;
  state.index_bytes += index_bytes;
  staged.contents.placements.Add(placement);

  const PlacementView view = PlacementView::Of(placement);
  const PackedNodes& nodes = view.nodes.packed;
  StepProgress& progress = state.changes->progress[staged.generation];
  progress.raw_bytes += placement.striping.bytes;
  const auto stored = StoredByChoice(view, progress.packed_bytes);
  for (std::size_t place = 0; place < stored.size(); ++place) {
    if (stored[place] == 0) continue;
    state.GrowShare(staged, nodes.Choice(place), stored[place]);
    staged.contents.stored_bytes += stored[place];
  }
}

}  // namespace

StagedStep& CreateStep(State& state, const std::string& stream_name, Step step,
                       const Digest& declared, std::shared_ptr<const Declaration> declaration) {
  const Interned<Declaration>& interned = HoldDeclaration(state, declared, std::move(declaration));
  Stream& stream = state.streams[stream_name];
  state.last_generation = state.next_generation();

  StagedStep& staged = state.steps[state.last_generation];
  staged.generation = state.last_generation;
  staged.stream = stream_name;
  staged.step = step;
  staged.epoch = stream.epoch();
  staged.declared_at = state.index;
  staged.declared = declared;
  // A ledger that is put back from copies deals the same generations again, but in another reign.
  staged.fingerprint = HashOf(state.reigns.empty() ? 0 : state.reigns.back().id, staged.epoch,
                              static_cast<std::uint64_t>(staged.generation));
  staged.lookups->declaration = interned.value;
  UseNewestTiling(state, staged);
  staged.expected_bytes = ExpectedBytes(staged.declaration());
  staged.lists.room = std::min(stream.lists.table_bytes, staged.expected_bytes);
  staged.sealed.members.resize(staged.declaration().participants);
  FixGroups(state, stream, staged);

  NoteOrder(state, stream, step);
  NoteBeginning(state, stream, step);
  // A consumer that a reboot made the ledger forget would not be told of the rewind that follows.
  const auto known = [&](const ConsumerGroup& group) {
    const auto noted = stream.news.groups.find(group.name);
    return noted != stream.news.groups.end() && noted->second.ranks >= group.ranks;
  };
  if (!std::ranges::all_of(staged.declaration().consumers, known)) {
    MakeEntryDue(state, stream);
  }
  stream.steps.live[step] = staged.generation;
  stream.steps.unfinished.insert(step);
  stream.steps.with_catalogs->insert(step);
  stream.NoteDeclaration(staged);
  NoteDeclaredWindow(stream, staged.declaration());
  if (MemoryCapOf(state, staged.stream))
    stream.room.accepted_bytes = std::max(stream.room.accepted_bytes, staged.expected_bytes);
  NoteGroups(stream, staged.declaration());
  UpdateLine(state, stream);
  ReckonStep(state, staged);
  state.Touch(staged);
  staged.metadata.whole = interned.metadata_bytes + staged.metadata.own + EmptyTilingMetadata();
  return staged;
}

void RecordPut(State& state, StagedStep& staged, const Put& put, std::uint64_t bytes,
               const PackedPlacement& placement, const BatchedPart& part) {
  const std::uint64_t metadata_bytes = MetadataOf(state, staged, placement, part);
  staged.metadata.puts += metadata_bytes;
  state.metadata_bytes += metadata_bytes;
  const std::size_t shares = staged.storage.shares.size();
  if (!part.follows) RecordPlacement(state, staged, placement);

  StepContents& contents = staged.contents;
  const auto place = static_cast<std::uint32_t>(contents.puts.size());
  if (part.shares()) {
    const auto last = static_cast<std::uint32_t>(contents.placements.size() - 1);
    PushBack(contents.batches.sharers, {place, last, part.start});
  }
  if (!part.series.empty()) {
    PushBack(contents.batches.series,
             {place, contents.CountPuts(), Bytes(part.series.begin(), part.series.end())});
  }
  if (!part.listed.empty())
    contents.batches.listed[{put.participant, place}] = LowHalves(part.listed);
  PushBack(contents.puts, put);
  staged.IndexNextPut();
  contents.written_bytes += bytes;
  staged.storage.shares.size() > shares ? ReckonStep(state, staged) : ReckonPromise(state, staged);
}

void EndPinsOf(StagedStep& staged, const std::string& group, Rank first, Rank end) {
  auto& pins = staged.opens.pins;
  pins.erase(pins.lower_bound({{group, first}, {}}), pins.lower_bound({{group, end}, {}}));
}

void ApplyRetirements(Stream& stream, StagedStep& staged) {
  for (const Retiree& retired : stream.readers.retired) {
    const std::optional<std::size_t> group = FindGroup(staged, retired.group);
    if (!group) continue;
    RankSet& released = staged.holders.groups[*group].released;
    if (retired.rank.value_or(0) == 0 && released.Lacks(0)) {
      NoteReleaser(stream, retired.group, staged.step, /*archive=*/0);
    }
    if (!retired.rank) {
      released.AddAll();
    } else if (released.Lacks(*retired.rank)) {
      released.Add(*retired.rank);
      ++staged.holders.groups[*group].retired;
    }
    std::erase_if(staged.opens.pins, [&](const auto& pin) {
      const Consumer& holder = pin.first.first;
      return holder.group == retired.group && released.Has(holder.rank);
    });
  }
  NoteReleases(stream, staged);
}

void Wake(State& state, StagedStep& staged) {
  ++staged.fill.progress;
  if (!std::exchange(staged.fill.expired, false)) return;
  state.Touch(staged);
  UpdateLine(state, state.streams.at(staged.stream));
}

void NoteBack(State& state, StagedStep& staged, Rank rank) {
  if (staged.fill.late != rank) return;
  staged.fill.late = FirstLostRank(state.streams.at(staged.stream), staged);
  ++staged.fill.returns;
  state.Touch(staged);
}

// Gateways hand it to the readers that wait, with no further command.
void NoteComplete(State& state, Stream& stream, StagedStep& staged) {
  TellOfReturn(stream, staged);
  SkipPastMaxLag(state, stream, &staged);
  for (const auto& [consumer, token] : std::views::keys(staged.opens.pins)) {
    NoteHandedTo(stream, staged, consumer, /*opens=*/true);
    NoteHandedToWorker(stream, staged, consumer.group);
  }
}

void FreeIfReleased(State& state, StagedStep& staged) {
  state.changes->progress.try_emplace(staged.generation);
  Stream& stream = state.streams.at(staged.stream);
  NoteHolders(state, stream, staged);
  if (IsFirmlyHeld(staged)) return;
  if (staged.complete()) {
    if (AllReleased(staged) && !IsKept(stream, staged)) Remember(state, TakeOut(state, staged));
    return;
  }
  // A step that everyone skipped, or that has no consumers, still fills, however late its ranks
  // are.
  const bool may_fill = staged.epoch == stream.epoch();
  if (may_fill && std::ranges::none_of(staged.holders.groups, &GroupProgress::gave_up)) return;
  SkipForAll(state, stream, staged);
  NoteEnding(stream, stream.history.given_up, staged.step);
  Discard(state, staged);
}

void FreeIfOnlyKept(State& state, const Stream& stream, Step later) {
  if (stream.steps.live.empty() || stream.steps.live.rbegin()->first > later) return;
  StagedStep& newest = state.steps.at(stream.steps.live.rbegin()->second);
  if (!newest.complete() || !AllReleased(newest)) return;
  if (newest.lasting()) MakeEntryDue(state, state.streams.at(newest.stream));
  Remember(state, TakeOut(state, newest));
}

void Discard(State& state, StagedStep& staged) {
  NoteDiscarded(state.streams.at(staged.stream), staged);
  StagedStep taken = TakeOut(state, staged);
  LetGoOfMetadata(state, taken);
}

void Undeclare(State& state, StagedStep& staged) {
  StagedStep taken = TakeOut(state, staged);
  state.streams.at(taken.stream).history.freed.Erase(taken.step);
  LetGoOfMetadata(state, taken);
}

void RebuildLookups(State& state) {
  RebuildTilings(state);
  state.evictable.value = {};
  for (const auto& [generation, staged] : state.steps) {
    state.CountFlashDue(staged);
    for (const auto& [node, share] : staged.storage.shares)
      state.evictable->Note(generation, {}, share);
    Stream& stream = state.streams.at(staged.stream);
    if (staged.catalog.present()) stream.steps.with_catalogs->insert(staged.step);
    if (!staged.settled()) stream.steps.unsettled->insert(staged.step);
    if (staged.catalog.stage == CatalogStage::kAway)
      state.catalogs.away->emplace(staged.metadata.whole, generation);
  }
  for (auto* steps : {&state.steps, &state.remembered}) {
    for (auto& [generation, staged] : *steps) {
      staged.lookups->declaration = state.declarations.at(staged.pooled_as()).value;
      if (!staged.catalog.present()) continue;
      staged.lookups->tiling = state.tilings.at(staged.contents.tiling).index.value;
      for (std::size_t put = 0; put < staged.contents.puts.size(); ++put) staged.IndexNextPut();
      staged.contents.placements.RebuildLookups();
    }
  }
  for (auto& [name, stream] : state.streams) {
    stream.steps.owed.value = {};
    for (const Generation generation : std::views::values(stream.steps.live)) {
      const StagedStep& staged = state.steps.at(generation);
      for (std::size_t group = 0; group < staged.holders.groups.size(); ++group)
        NoteDealt(stream, staged, group);
    }
    UpdateLine(state, stream);
    CountWindow(state, stream);
  }
}

}  // namespace sluice::core
