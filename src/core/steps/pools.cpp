#include "core/steps/pools.h"

#include <algorithm>
#include <ranges>

#include "core/budget/backlog_loan.h"
#include "core/budget/metadata.h"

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

void Use(State& state, Buffer& buffer, TilingId tiling) {
  if (buffer.settled()) {
    CountTilingAsSettled(state, tiling, true);
    CountTilingAsSettled(state, buffer.tiling, false);
  }
  Refer(state, buffer.tiling, tiling);
  buffer.lookups->tiling = tiling == kNoTiling ? nullptr : state.tilings.at(tiling).index.value;
}

// An empty one, as the newest of the buffer's declaration.
TilingId AddTiling(State& state, const Buffer& buffer) {
  const TilingId id = ++state.last_tiling;
  SharedTiling& tiling = state.tilings[id];
  tiling.declared = buffer.declared;
  tiling.index.value = std::make_shared<Tiling>(buffer.declaration());
  tiling.saved = tiling.index.value->saved();
  tiling.metadata_bytes = EmptyTilingMetadata();
  state.metadata_bytes += tiling.metadata_bytes;
  Refer(state, state.declarations.at(buffer.declared).tiling, id);
  return id;
}

// What the ledger would save, if the tiling went and its `users` kept only their own layouts.
std::uint64_t HeldOnlyBy(const State& state, const SharedTiling& tiling,
                         const std::vector<Buffer*>& users) {
  std::set<Digest> used;
  for (const Buffer* buffer : users) {
    for (const Put& put : buffer->puts) {
      for (const Cutting& cutting : buffer->tiles().BoxesAt(put.slot).cuttings) {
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

std::vector<const Buffer*> TiledStepsNear(const State& state, const Buffer& buffer) {
  constexpr int kLiveStepsEachWay = 4;
  const Stream& stream = state.streams.at(buffer.stream);
  std::vector<const Buffer*> near;
  auto live = stream.live.find(buffer.step);
  std::ranges::advance(live, -kLiveStepsEachWay, stream.live.begin());
  for (; live != stream.live.end() && near.size() <= 2 * kLiveStepsEachWay; ++live) {
    near.push_back(&state.buffers.at(live->second));
  }
  for (const Generation generation : std::views::values(stream.remembered)) {
    near.push_back(&state.remembered.at(generation));
  }
  std::erase_if(near, [](const Buffer* other) { return other->tiling == kNoTiling; });
  return near;
}

// One that has all these layouts, of those that the buffer's neighbours use.
TilingId FindTilingWith(const State& state, const Buffer& buffer, std::span<const Digest> layouts) {
  std::set<TilingId> candidates{state.declarations.at(buffer.declared).tiling};
  for (const Buffer* other : TiledStepsNear(state, buffer)) {
    if (other->declared == buffer.declared) candidates.insert(other->tiling);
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

void ReplaceDeclaration(State& state, Buffer& buffer, const Digest& digest, Declaration value) {
  buffer.lookups->declaration =
      HoldDeclaration(state, digest, std::make_shared<const Declaration>(std::move(value))).value;
  if (buffer.settled()) {
    CountAsSettled(state, state.declarations.at(digest), true);
    CountAsSettled(state, state.declarations.at(buffer.pooled_as()), false);
  }
  LetGoOfDeclaration(state, buffer.pooled_as());
}

void CountPooledAsSettled(State& state, const Buffer& buffer, bool settled) {
  CountAsSettled(state, state.declarations.at(buffer.pooled_as()), settled);
  CountTilingAsSettled(state, buffer.tiling, settled);
}

void UseNewestTiling(State& state, Buffer& buffer) {
  const TilingId newest = state.declarations.at(buffer.declared).tiling;
  newest == kNoTiling ? Retile(state, buffer) : Use(state, buffer, newest);
}

void Retile(State& state, Buffer& buffer) {
  const TilingId id = AddTiling(state, buffer);

  // The old tiling holds the lists until the new one does.
  TilingId old = kNoTiling;
  Refer(state, old, buffer.tiling);
  const std::shared_ptr<const Tiling> tiles = buffer.lookups->tiling;
  Use(state, buffer, id);
  buffer.lookups->by_slot = {};
  for (Put& put : buffer.puts) {
    put.slot = AddToTiling(state, buffer, tiles->BoxesAt(put.slot));
    buffer.IndexNextPut();
  }
  Refer(state, old, kNoTiling);
}

std::uint64_t RetileMetadata(const Buffer& buffer) {
  std::uint64_t bytes = EmptyTilingMetadata();
  std::map<Digest, int> uses;
  for (const Put& put : buffer.puts) {
    const Boxes boxes = buffer.tiles().BoxesAt(put.slot);
    Tiling::Addition addition;
    for (const Cutting& cutting : boxes.cuttings) {
      if (cutting.part.list) ++addition.uses_of_lists;
      if (!cutting.part.list || ++uses[*cutting.part.list] <= 2) {
        addition.indexed_boxes += cutting.boxes();
      }
    }
    bytes += TiledMetadata(boxes, addition, buffer.tiles().axes());
  }
  return bytes;
}

Tiling::Slot AddToTiling(State& state, Buffer& buffer, const Boxes& boxes) {
  SharedTiling& tiling = state.tilings.at(buffer.tiling);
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

std::optional<Boxes> FindLayout(const State& state, const Buffer& buffer, const Digest& digest) {
  for (const Buffer* other : TiledStepsNear(state, buffer)) {
    if (const auto tile = other->tiles().Find(digest)) return other->tiles().BoxesAt(tile->slot);
  }
  return std::nullopt;
}

void LeaveTiling(State& state, Buffer& buffer) { Use(state, buffer, kNoTiling); }

void LeaveTilingForLong(State& state, Buffer& buffer) {
  LeaveTiling(state, buffer);
  TilingId& newest = state.declarations.at(buffer.declared).tiling;
  if (newest != kNoTiling && state.tilings.at(newest).references == 1)
    Refer(state, newest, kNoTiling);
}

void ReturnToTiling(State& state, Buffer& buffer, std::vector<Put> puts,
                    const std::vector<Bytes>& outlines, const std::map<Digest, Bytes>& lists) {
  std::vector<Digest> layouts;
  layouts.reserve(outlines.size());
  for (const Bytes& outline : outlines) layouts.push_back(DigestOf(outline));
  Use(state, buffer, FindTilingWith(state, buffer, layouts));
  if (buffer.tiling == kNoTiling) {
    // The steps that are being put may be cut otherwise by now, so their tiling stays the newest.
    TilingId& newest = state.declarations.at(buffer.declared).tiling;
    TilingId in_use = kNoTiling;
    Refer(state, in_use, newest);
    Retile(state, buffer);
    if (in_use != kNoTiling) Refer(state, newest, in_use);
    Refer(state, in_use, kNoTiling);

    std::map<Digest, BoxListPtr> opened;
    for (const auto& [name, packed] : lists) {
      const auto held = state.box_lists.find(name);
      opened[name] = held != state.box_lists.end() ? held->second.value : BoxList::Open(packed);
    }
    const auto find = [&](const Digest& list) { return opened.at(list); };
    for (const Bytes& outline : outlines)
      AddToTiling(state, buffer, Boxes::Open(outline, find).value());
  }
  buffer.puts = std::move(puts);
  buffer.puts.shrink_to_fit();
  for (Put& put : buffer.puts) {
    put.slot = buffer.tiles().Find(layouts.at(put.slot)).value().slot;
    buffer.IndexNextPut();
  }
}

void AbandonOvergrownTiling(State& state, const Buffer& buffer) {
  TilingId& newest = state.declarations.at(buffer.declared).tiling;
  const std::size_t usual = std::max(buffer.puts.size(), buffer.sealed.members.size());
  if (newest != kNoTiling && state.tilings.at(newest).index.value->size() > 2 * usual) {
    Refer(state, newest, kNoTiling);
  }
}

bool PruneTilings(State& state, const Stream& stream) {
  std::map<TilingId, std::vector<Buffer*>> users;
  for (const Generation generation : std::views::values(stream.live)) {
    Buffer& buffer = state.buffers.at(generation);
    if (!buffer.catalog.present()) continue;
    users[buffer.tiling].push_back(&buffer);
    users.try_emplace(state.declarations.at(buffer.declared).tiling);
  }
  users.erase(kNoTiling);
  for (const auto& [id, buffers] : users) {
    const SharedTiling& tiling = state.tilings.at(id);
    TilingId& newest = state.declarations.at(tiling.declared).tiling;
    if (tiling.references > buffers.size() + (newest == id ? 1 : 0)) continue;
    std::uint64_t apart = 0;
    for (const Buffer* buffer : buffers) apart += RetileMetadata(*buffer);
    if (apart >= HeldOnlyBy(state, tiling, buffers)) continue;
    if (newest == id) Refer(state, newest, kNoTiling);
    for (Buffer* buffer : buffers) Retile(state, *buffer);
    RepayBacklogLoan(state);
    return true;
  }
  return false;
}

void TakeIntoPools(State& state, Buffer& buffer, TakenTilings& taken) {
  buffer.settled_metadata = 0;  // It was part of the other state's.
  buffer.lookups->declaration =
      HoldDeclaration(state, buffer.declared, buffer.lookups->declaration).value;
  TilingId& own = taken[std::exchange(buffer.tiling, kNoTiling)];
  if (own != kNoTiling) return Use(state, buffer, own);
  const std::shared_ptr<const Tiling> tiles = buffer.lookups->tiling;
  own = AddTiling(state, buffer);
  Use(state, buffer, own);
  for (Tiling::Slot slot = 0; slot < tiles->size(); ++slot) {
    Check(AddToTiling(state, buffer, tiles->BoxesAt(slot)) == slot, "slots are dealt in order");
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
