#include "core/steps/buffers.h"

#include <algorithm>
#include <ranges>

#include <boost/container/small_vector.hpp>

#include "base/growth.h"
#include "core/admission/line.h"
#include "core/admission/window.h"
#include "core/budget/backlog_loan.h"
#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/catalogs/catalog_rules.h"
#include "core/membership/disk_copies.h"
#include "core/membership/salvage.h"
#include "core/steps/pools.h"
#include "core/streams/beginnings.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/roster.h"
#include "core/streams/skips.h"
#include "core/streams/subscriptions.h"
#include "core/streams/workers.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// A producer's retry can lag by only as many steps as can be freed without it.
constexpr std::size_t kRememberedSteps = 3;

void LetGoOfMetadata(State& state, Buffer& buffer) {
  LeaveTiling(state, buffer);
  LetGoOfDeclaration(state, buffer.pooled_as());
  state.metadata_bytes -= buffer.metadata_bytes + buffer.puts_metadata;
}

Buffer TakeOut(State& state, Buffer& buffer) {
  state.Touch(buffer);
  state.changes->progress[buffer.generation].freed = StandingOf(buffer);
  state.changes->evicted.erase(buffer.generation);  // Admission may evict a step, and then skip it.
  ForgetCatalog(state, buffer);
  buffer.reservation = 0;
  buffer.short_of.reset();
  state.DropShares(buffer);
  state.index_bytes -= std::exchange(buffer.index_bytes, 0);
  state.Reckon(buffer);
  if (buffer.catalog.present()) AbandonOvergrownTiling(state, buffer);
  Stream& stream = state.streams.at(buffer.stream);
  stream.live.erase(buffer.step);
  stream.with_catalogs->erase(buffer.step);
  stream.unfinished.erase(buffer.step);
  NoteFreed(stream, buffer.step);
  NoteNotHeld(stream, buffer);
  buffer.freed_as = ++stream.freed_steps;
  ReckonSettled(state, buffer);
  Check(state.buffers.size() > 1 || state.settled_metadata == 0, "only live steps are settled");
  UpdateLine(state, stream);
  return std::move(state.buffers.extract(buffer.generation).mapped());
}

void Remember(State& state, Buffer buffer) {
  if (!buffer.catalog.present()) return LetGoOfMetadata(state, buffer);
  buffer.placements = {};
  const std::uint64_t before = std::exchange(buffer.puts_metadata, RememberedPutsMetadata(buffer));
  state.metadata_bytes -= before - buffer.puts_metadata;

  Stream& stream = state.streams.at(buffer.stream);
  stream.remembered[buffer.step] = buffer.generation;
  state.remembered.emplace(buffer.generation, std::move(buffer));
  if (stream.remembered.size() > kRememberedSteps) {
    const auto by_age = [&](Generation one) { return state.remembered.at(one).freed_as; };
    ForgetRemembered(state, std::ranges::min(std::views::values(stream.remembered), {}, by_age));
  }
  const std::uint64_t budget = MetadataBudget(state);
  while (state.metadata_bytes > budget / 2 && state.remembered.size() > 1 &&
         (state.remembered.size() > stream.remembered.size() || state.metadata_bytes > budget)) {
    if (ForgetUnawaited(state, std::max<std::size_t>(stream.remembered.size(), 1))) continue;
    if (state.metadata_bytes <= budget) return;
    ForgetRemembered(state, state.remembered.begin()->first);
  }
}

bool IsKept(const Stream& stream, const Buffer& buffer) {
  return buffer.declaration().keep_newest && buffer.step == stream.live.rbegin()->first &&
         stream.freed.End() <= buffer.step;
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

}  // namespace

Buffer& CreateBuffer(State& state, const std::string& stream_name, Step step,
                     const Digest& declared, std::shared_ptr<const Declaration> declaration) {
  const Interned<Declaration>& interned = HoldDeclaration(state, declared, std::move(declaration));
  Stream& stream = state.streams[stream_name];
  state.last_generation = state.next_generation();

  Buffer& buffer = state.buffers[state.last_generation];
  buffer.generation = state.last_generation;
  buffer.stream = stream_name;
  buffer.step = step;
  buffer.epoch = stream.epoch();
  buffer.declared_at = state.index;
  buffer.declared = declared;
  // A ledger that is put back from copies deals the same generations again, but in another reign.
  buffer.fingerprint = HashOf(state.reigns.empty() ? 0 : state.reigns.back().id, buffer.epoch,
                              static_cast<std::uint64_t>(buffer.generation));
  buffer.lookups->declaration = interned.value;
  UseNewestTiling(state, buffer);
  buffer.expected_bytes = ExpectedBytes(buffer.declaration());
  buffer.lists.room = std::min(stream.table_bytes, buffer.expected_bytes);
  buffer.sealed.members.resize(buffer.declaration().participants);
  FixGroups(state, stream, buffer);

  NoteOrder(state, stream, step);
  NoteBeginning(state, stream, step);
  // A consumer that a reboot made the ledger forget would not be told of the rewind that follows.
  const auto known = [&](const ConsumerGroup& group) {
    const auto noted = stream.groups.find(group.name);
    return noted != stream.groups.end() && noted->second.ranks >= group.ranks;
  };
  if (!std::ranges::all_of(buffer.declaration().consumers, known)) {
    stream.disk_due = state.disk_due = state.index;
  }
  stream.live[step] = buffer.generation;
  stream.unfinished.insert(step);
  stream.with_catalogs->insert(step);
  stream.NoteDeclaration(buffer);
  NoteDeclaredWindow(stream, buffer.declaration());
  NoteGroups(stream, buffer.declaration());
  UpdateLine(state, stream);
  state.Reckon(buffer);
  state.Touch(buffer);
  buffer.whole_metadata = interned.metadata_bytes + buffer.metadata_bytes + EmptyTilingMetadata();
  return buffer;
}

void RecordPut(State& state, Buffer& buffer, const Put& put, const PackedPlacement& placement) {
  const std::uint64_t metadata_bytes = MetadataOf(state, buffer, placement);
  buffer.puts_metadata += metadata_bytes;
  state.metadata_bytes += metadata_bytes;
  const std::uint64_t index_bytes = IndexMetadata(state, buffer, placement.striping);
  buffer.index_bytes += index_bytes;
  state.index_bytes += index_bytes;
  PushBack(buffer.puts, put);
  buffer.IndexNextPut();
  buffer.placements.Add(placement);
  buffer.written_bytes += placement.striping.bytes;

  const std::size_t shares = buffer.shares.size();
  const PlacementView view = PlacementView::Of(placement);
  const PackedNodes& nodes = view.nodes.packed;
  StepProgress& progress = state.changes->progress[buffer.generation];
  progress.raw_bytes += placement.striping.bytes;
  const auto stored = StoredByChoice(view, progress.packed_bytes);
  for (std::size_t place = 0; place < stored.size(); ++place) {
    if (stored[place] == 0) continue;
    state.GrowShare(buffer, nodes.Choice(place), stored[place]);
    buffer.stored_bytes += stored[place];
  }
  buffer.shares.size() > shares ? state.Reckon(buffer) : state.ReckonPromise(buffer);
}

void EndPinsOf(Buffer& buffer, const std::string& group, Rank first, Rank end) {
  auto& pins = buffer.pins;
  pins.erase(pins.lower_bound({{group, first}, {}}), pins.lower_bound({{group, end}, {}}));
}

void ApplyRetirements(const Stream& stream, Buffer& buffer) {
  for (const Retiree& retired : stream.retired) {
    const std::optional<std::size_t> group = FindGroup(buffer, retired.group);
    if (!group) continue;
    RankSet& released = buffer.groups[*group].released;
    if (!retired.rank) {
      released.AddAll();
    } else if (*retired.rank < released.members.size()) {
      released.Add(*retired.rank);
    }
    std::erase_if(buffer.pins, [&](const auto& pin) {
      const Consumer& holder = pin.first.first;
      return holder.group == retired.group && released.Has(holder.rank);
    });
  }
}

void Wake(State& state, Buffer& buffer) {
  ++buffer.progress;
  if (std::exchange(buffer.expired, false)) state.Touch(buffer);
}

// Gateways hand it to the readers that wait, with no further command.
void NoteComplete(State& state, Stream& stream, Buffer& buffer) {
  SkipPastMaxLag(state, stream, &buffer);
  for (const auto& [consumer, token] : std::views::keys(buffer.pins)) {
    NoteHanded(stream, buffer, FindGroup(buffer, consumer.group).value());
    NoteHandedToWorker(stream, buffer, consumer.group);
  }
}

bool AllReleased(const Buffer& buffer) {
  const auto released = [](const GroupProgress& group) { return group.released.full(); };
  return !buffer.awaits_subscriber && std::ranges::all_of(buffer.groups, released);
}

void FreeIfReleased(State& state, Buffer& buffer) {
  state.changes->progress.try_emplace(buffer.generation);
  Stream& stream = state.streams.at(buffer.stream);
  NoteHolders(state, stream, buffer);
  if (IsFirmlyHeld(buffer)) return;
  if (buffer.complete()) {
    if (AllReleased(buffer) && !IsKept(stream, buffer)) Remember(state, TakeOut(state, buffer));
    return;
  }
  // A step that everyone skipped, or that has no consumers, still fills, however late its ranks
  // are.
  const bool may_fill = buffer.epoch == stream.epoch();
  if (may_fill && std::ranges::none_of(buffer.groups, &GroupProgress::gave_up)) return;
  SkipForAll(state, stream, buffer);
  NoteEnding(stream, stream.given_up, buffer.step);
  Discard(state, buffer);
}

void FreeIfOnlyKept(State& state, const Stream& stream, Step later) {
  if (stream.live.empty() || stream.live.rbegin()->first > later) return;
  Buffer& newest = state.buffers.at(stream.live.rbegin()->second);
  if (!newest.complete() || !AllReleased(newest)) return;
  if (newest.lasting()) state.streams.at(newest.stream).disk_due = state.disk_due = state.index;
  Remember(state, TakeOut(state, newest));
}

void Discard(State& state, Buffer& buffer) {
  NoteDiscarded(state.streams.at(buffer.stream), buffer);
  Buffer taken = TakeOut(state, buffer);
  LetGoOfMetadata(state, taken);
}

void ForgetRemembered(State& state, Generation generation) {
  Buffer& buffer = state.remembered.at(generation);
  state.streams.at(buffer.stream).remembered.erase(buffer.step);
  LetGoOfMetadata(state, buffer);
  state.remembered.erase(generation);
}

void RebuildLookups(State& state) {
  RebuildTilings(state);
  state.evictable.value = {};
  for (const auto& [generation, buffer] : state.buffers) {
    state.CountFlashDue(buffer);
    for (const auto& [node, share] : buffer.shares) state.evictable->Note(generation, {}, share);
    if (buffer.catalog.present())
      state.streams.at(buffer.stream).with_catalogs->insert(buffer.step);
  }
  for (auto* buffers : {&state.buffers, &state.remembered}) {
    for (auto& [generation, buffer] : *buffers) {
      buffer.lookups->declaration = state.declarations.at(buffer.pooled_as()).value;
      if (!buffer.catalog.present()) continue;
      buffer.lookups->tiling = state.tilings.at(buffer.tiling).index.value;
      for (std::size_t put = 0; put < buffer.puts.size(); ++put) buffer.IndexNextPut();
      buffer.placements.RebuildLookups();
    }
  }
  for (auto& [name, stream] : state.streams) {
    UpdateLine(state, stream);
    CountWindow(state, stream);
  }
}

}  // namespace sluice::core
