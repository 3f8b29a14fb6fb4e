#include "core/budget/pools.h"

#include <algorithm>
#include <ranges>

#include "core/budget/backlog_loan.h"
#include "core/records/metadata.h"

namespace sluice::core {
namespace {

template <class T>
const Interned<T>& Hold(State& state, Pool<T>& pool, const Digest& digest,
                        std::shared_ptr<const T> value) {
  Interned<T>& interned = pool[digest];
  if (interned.references++ == 0) {
    interned.metadata_bytes = MetadataOf(*value);
    interned.value = std::move(value);
    state.metadata_bytes += interned.metadata_bytes;
  }
  return interned;
}

// The entry, if that was its last reference.
template <class Map>
typename Map::node_type LetGo(State& state, Map& pool, const typename Map::key_type& key) {
  const auto found = pool.find(key);
  if (--found->second.references > 0) return {};
  state.metadata_bytes -= found->second.metadata_bytes;
  auto unused = pool.extract(found);
  if constexpr (codec::Hashed<Map>) {
    if (pool.size() * kMostBucketsPerEntry < pool.bucket_count()) pool.rehash(0);
  }
  return unused;
}

// Returns whether that was the entry's first such reference, or its last.
template <class Entry>
bool CountAsSettled(State& state, Entry& entry, bool settled) {
  if (settled ? entry.settled_references++ > 0 : --entry.settled_references > 0) return false;
  state.settled_metadata += settled ? entry.metadata_bytes : -entry.metadata_bytes;
  return true;
}

void CountTilingAsSettled(State& state, TilingId id, bool settled) {
  if (id == kNoTiling) return;
  SharedTiling& tiling = state.tilings.at(id);
  if (!CountAsSettled(state, tiling, settled)) return;
  for (const Digest& list : tiling.index.value->Lists()) {
    CountAsSettled(state, state.box_lists.at(list), settled);
  }
}

// Moves a reference from one tiling to another. Either may be none.
void Refer(State& state, TilingId& reference, TilingId tiling) {
  if (tiling != kNoTiling) ++state.tilings.at(tiling).references;
  const TilingId before = std::exchange(reference, tiling);
  if (before == kNoTiling) return;
  if (const auto unused = LetGo(state, state.tilings, before)) {
    for (const Digest& list : unused.mapped().index.value->Lists()) {
      LetGo(state, state.box_lists, list);
    }
  }
}

void Use(State& state, StagedStep& staged, TilingId tiling) {
  if (staged.settled()) {
    CountTilingAsSettled(state, tiling, true);
    CountTilingAsSettled(state, staged.contents.tiling, false);
  }
  Refer(state, staged.contents.tiling, tiling);
  staged.lookups->tiling = tiling == kNoTiling ? nullptr : state.tilings.at(tiling).index.value;
}

// An empty one, as the newest of the step's declaration.
TilingId AddTiling(State& state, const StagedStep& staged) {
  const TilingId id = ++state.last_tiling;
  SharedTiling& tiling = state.tilings[id];
  tiling.declared = staged.declared;
  tiling.index.value = std::make_shared<Tiling>(staged.declaration());
  tiling.saved = tiling.index.value->saved();
  tiling.metadata_bytes = EmptyTilingMetadata();
  state.metadata_bytes += tiling.metadata_bytes;
  Refer(state, state.declarations.at(staged.declared).tiling, id);
  return id;
}

// What the ledger would save, if the tiling went and its `users` kept only their own layouts.
std::uint64_t HeldOnlyBy(const State& state, const SharedTiling& tiling,
                         const std::vector<StagedStep*>& users) {
  std::set<Digest> used;
  for (const StagedStep* staged : users) {
    for (const Put& put : staged->contents.puts) {
      for (const Cutting& cutting : staged->tiles().BoxesAt(put.slot).cuttings) {
        if (cutting.part.list) used.insert(*cutting.part.list);
      }
    }
  }
  std::uint64_t bytes = tiling.metadata_bytes;
  for (const Digest& digest : tiling.index.value->Lists()) {
    const Interned<BoxList>& list = state.box_lists.at(digest);
    if (!used.contains(digest) && list.references == 1) bytes += list.metadata_bytes;
  }
  return bytes;
}

std::vector<const StagedStep*> TiledStepsNear(const State& state, const StagedStep& staged) {
  constexpr int kLiveStepsEachWay = 4;
  const Stream& stream = state.streams.at(staged.stream);
  std::vector<const StagedStep*> near;
  auto live = stream.steps.live.find(staged.step);
  std::ranges::advance(live, -kLiveStepsEachWay, stream.steps.live.begin());
  for (; live != stream.steps.live.end() && near.size() <= 2 * kLiveStepsEachWay; ++live) {
    near.push_back(&state.steps.at(live->second));
  }
  for (const Generation generation : std::views::values(stream.steps.remembered)) {
    near.push_back(&state.remembered.at(generation));
  }
  std::erase_if(near, [](const StagedStep* other) { return other->contents.tiling == kNoTiling; });
  return near;
}

// One that has all these layouts, of those that the step's neighbours use.
TilingId FindTilingWith(const State& state, const StagedStep& staged,
                        std::span<const Digest> layouts) {
  std::set<TilingId> candidates{state.declarations.at(staged.declared).tiling};
  for (const StagedStep* other : TiledStepsNear(state, staged)) {
    if (other->declared == staged.declared) candidates.insert(other->contents.tiling);
  }
  candidates.erase(kNoTiling);
  for (const TilingId id : candidates) {
    const Tiling& tiling = *state.tilings.at(id).index.value;
    const auto has = [&](const Digest& layout) { return tiling.Find(layout).has_value(); };
    if (std::ranges::all_of(layouts, has)) return id;
  }
  return kNoTiling;
}

}  // namespace

const Interned<Declaration>& HoldDeclaration(State& state, const Digest& digest,
                                             std::shared_ptr<const Declaration> declaration) {
  return Hold(state, state.declarations, digest, std::move(declaration));
}

void LetGoOfDeclaration(State& state, const Digest& digest) {
  if (auto unused = LetGo(state, state.declarations, digest)) {
    Refer(state, unused.mapped().tiling, kNoTiling);
  }
}

void ReplaceDeclaration(State& state, StagedStep& staged, const Digest& digest, Declaration value) {
  staged.lookups->declaration =
      HoldDeclaration(state, digest, std::make_shared<const Declaration>(std::move(value))).value;
  if (staged.settled()) {
    CountAsSettled(state, state.declarations.at(digest), true);
    CountAsSettled(state, state.declarations.at(staged.pooled_as()), false);
  }
  LetGoOfDeclaration(state, staged.pooled_as());
}

void CountPooledAsSettled(State& state, const StagedStep& staged, bool settled) {
  CountAsSettled(state, state.declarations.at(staged.pooled_as()), settled);
  CountTilingAsSettled(state, staged.contents.tiling, settled);
}

void UseNewestTiling(State& state, StagedStep& staged) {
  const TilingId newest = state.declarations.at(staged.declared).tiling;
  newest == kNoTiling ? Retile(state, staged) : Use(state, staged, newest);
}

void Retile(State& state, StagedStep& staged) {
  const TilingId id = AddTiling(state, staged);

  // The old tiling holds the lists until the new one does.
  TilingId old = kNoTiling;
  Refer(state, old, staged.contents.tiling);
  const std::shared_ptr<const Tiling> tiles = staged.lookups->tiling;
  Use(state, staged, id);
  staged.lookups->by_slot = {};
  for (Put& put : staged.contents.puts) {
    put.slot = AddToTiling(state, staged, tiles->BoxesAt(put.slot));
    staged.IndexNextPut();
  }
  Refer(state, old, kNoTiling);
}

std::uint64_t RetileMetadata(const StagedStep& staged) {
  std::uint64_t bytes = EmptyTilingMetadata();
  std::map<Digest, int> uses;
  for (const Put& put : staged.contents.puts) {
    const Boxes boxes = staged.tiles().BoxesAt(put.slot);
    Tiling::Addition addition;
    for (const Cutting& cutting : boxes.cuttings) {
      if (cutting.part.list) ++addition.uses_of_lists;
      if (!cutting.part.list || ++uses[*cutting.part.list] <= 2) {
        addition.indexed_boxes += cutting.boxes();
      }
    }
    bytes += TiledMetadata(boxes, addition, staged.tiles().axes());
  }
  return bytes;
}

Tiling::Slot AddToTiling(State& state, StagedStep& staged, const Boxes& boxes) {
  SharedTiling& tiling = state.tilings.at(staged.contents.tiling);
  Tiling& index = *tiling.index.value;
  const Tiling::Addition addition = index.AdditionOf(boxes);
  const std::uint64_t bytes = TiledMetadata(boxes, addition, index.axes());
  tiling.metadata_bytes += bytes;
  state.metadata_bytes += bytes;
  const bool settled = tiling.settled_references > 0;
  if (settled) state.settled_metadata += bytes;
  for (const auto& [digest, list] : addition.new_lists) {
    Hold(state, state.box_lists, digest, list);
    if (settled) CountAsSettled(state, state.box_lists.at(digest), true);
  }
  return index.Add(boxes);
}

std::optional<Boxes> OpenLayout(const State& state, PackedLayout body) {
  std::map<Digest, BoxListPtr> sent;
  for (Bytes& list : body.lists) {
    const Digest name = DigestOf(list);
    if (!state.box_lists.contains(name)) sent[name] = BoxList::Open(std::move(list));
  }
  return Boxes::Open(std::move(body.outline), [&](const Digest& list) {
    const auto held = state.box_lists.find(list);
    return held != state.box_lists.end() ? held->second.value : sent[list];
  });
}

std::optional<Boxes> FindLayout(const State& state, const StagedStep& staged,
                                const Digest& digest) {
  for (const StagedStep* other : TiledStepsNear(state, staged)) {
    if (const auto tile = other->tiles().Find(digest)) return other->tiles().BoxesAt(tile->slot);
  }
  return std::nullopt;
}

void LeaveTiling(State& state, StagedStep& staged) { Use(state, staged, kNoTiling); }

void LeaveTilingForLong(State& state, StagedStep& staged) {
  LeaveTiling(state, staged);
  TilingId& newest = state.declarations.at(staged.declared).tiling;
  if (newest != kNoTiling && state.tilings.at(newest).references == 1)
    Refer(state, newest, kNoTiling);
}

void ReturnToTiling(State& state, StagedStep& staged, std::vector<Put> puts,
                    const std::vector<Bytes>& outlines, const std::map<Digest, Bytes>& lists) {
  std::vector<Digest> layouts;
  layouts.reserve(outlines.size());
  for (const Bytes& outline : outlines) layouts.push_back(DigestOf(outline));
  Use(state, staged, FindTilingWith(state, staged, layouts));
  if (staged.contents.tiling == kNoTiling) {
    // The steps that are being put may be cut otherwise by now, so their tiling stays the newest.
    TilingId& newest = state.declarations.at(staged.declared).tiling;
    TilingId in_use = kNoTiling;
    Refer(state, in_use, newest);
    Retile(state, staged);
    if (in_use != kNoTiling) Refer(state, newest, in_use);
    Refer(state, in_use, kNoTiling);

    std::map<Digest, BoxListPtr> opened;
    for (const auto& [name, packed] : lists) {
      const auto held = state.box_lists.find(name);
      opened[name] = held != state.box_lists.end() ? held->second.value : BoxList::Open(packed);
    }
    const auto find = [&](const Digest& list) { return opened.at(list); };
    for (const Bytes& outline : outlines)
      AddToTiling(state, staged, Boxes::Open(outline, find).value());
  }
  staged.contents.puts = std::move(puts);
  staged.contents.puts.shrink_to_fit();
  for (Put& put : staged.contents.puts) {
    put.slot = staged.tiles().Find(layouts.at(put.slot)).value().slot;
    staged.IndexNextPut();
  }
}

void AbandonOvergrownTiling(State& state, const StagedStep& staged) {
  TilingId& newest = state.declarations.at(staged.declared).tiling;
  const std::size_t usual = std::max(staged.contents.puts.size(), staged.sealed.members.size());
  if (newest != kNoTiling && state.tilings.at(newest).index.value->size() > 2 * usual) {
    Refer(state, newest, kNoTiling);
  }
}

bool PruneTilings(State& state, const Stream& stream) {
  std::map<TilingId, std::vector<StagedStep*>> users;
  for (const Generation generation : std::views::values(stream.steps.live)) {
    StagedStep& staged = state.steps.at(generation);
    if (!staged.catalog.present()) continue;
    users[staged.contents.tiling].push_back(&staged);
    users.try_emplace(state.declarations.at(staged.declared).tiling);
  }
  users.erase(kNoTiling);
  for (const auto& [id, steps] : users) {
    const SharedTiling& tiling = state.tilings.at(id);
    TilingId& newest = state.declarations.at(tiling.declared).tiling;
    if (tiling.references > steps.size() + (newest == id ? 1 : 0)) continue;
    std::uint64_t apart = 0;
    for (const StagedStep* staged : steps) apart += RetileMetadata(*staged);
    if (apart >= HeldOnlyBy(state, tiling, steps)) continue;
    if (newest == id) Refer(state, newest, kNoTiling);
    for (StagedStep* staged : steps) Retile(state, *staged);
    RepayBacklogLoan(state);
    return true;
  }
  return false;
}

void TakeIntoPools(State& state, StagedStep& staged, TakenTilings& taken) {
  staged.metadata.settled = 0;  // It was part of the other state's.
  staged.lookups->declaration =
      HoldDeclaration(state, staged.declared, staged.lookups->declaration).value;
  TilingId& own = taken[std::exchange(staged.contents.tiling, kNoTiling)];
  if (own != kNoTiling) return Use(state, staged, own);
  const std::shared_ptr<const Tiling> tiles = staged.lookups->tiling;
  own = AddTiling(state, staged);
  Use(state, staged, own);
  for (Tiling::Slot slot = 0; slot < tiles->size(); ++slot) {
    Check(AddToTiling(state, staged, tiles->BoxesAt(slot)) == slot, "slots are dealt in order");
  }
}

void RebuildTilings(State& state) {
  for (Interned<BoxList>& list : std::views::values(state.box_lists)) {
    list.value = BoxList::Open(list.value->packed);
    Check(list.value != nullptr, "a snapshot's boxes were checked when they were put");
  }
  const auto find = [&](const Digest& list) { return state.box_lists.at(list).value; };
  for (SharedTiling& tiling : std::views::values(state.tilings)) {
    tiling.index.value = std::make_shared<Tiling>(tiling.saved, find);
  }
}

}  // namespace sluice::core
