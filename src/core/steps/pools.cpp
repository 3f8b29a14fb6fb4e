#include "core/steps/pools.h"

#include <algorithm>
#include <ranges>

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

// Moves a reference from one tiling to another. Either may be none.
void Refer(State& state, TilingId& reference, TilingId tiling) {
  if (tiling != kNoTiling) ++state.tilings.at(tiling).references;
  const TilingId before = std::exchange(reference, tiling);
  if (before == kNoTiling) return;
  if (const auto unused = LetGo(state, state.tilings, before)) {
    for (const Digest& layout : unused.mapped().layouts) LetGo(state, state.layouts, layout);
  }
}

void Use(State& state, Buffer& buffer, TilingId tiling) {
  Refer(state, buffer.tiling, tiling);
  buffer.lookups->tiling = tiling == kNoTiling ? nullptr : state.tilings.at(tiling).index.value;
}

Tiling::Slot Index(Tiling& index, const Digest& digest, const Interned<Layout>& layout) {
  return index.Add(digest, layout.value,
                   layout.metadata_bytes + TiledMetadata(*layout.value, index));
}

// What the ledger would save, if the tiling went and its `users` kept only their own layouts.
std::uint64_t HeldOnlyBy(const State& state, const SharedTiling& tiling,
                         const std::vector<Buffer*>& users) {
  std::vector<bool> used(tiling.layouts.size());
  for (const Buffer* buffer : users) {
    for (const Put& put : buffer->puts) used[put.slot] = true;
  }
  std::uint64_t bytes = tiling.metadata_bytes;
  for (Tiling::Slot slot = 0; slot < used.size(); ++slot) {
    const Interned<Layout>& layout = state.layouts.at(tiling.layouts[slot]);
    if (!used[slot] && layout.references == 1) bytes += layout.metadata_bytes;
  }
  return bytes;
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

void UseNewestTiling(State& state, Buffer& buffer) {
  const TilingId newest = state.declarations.at(buffer.declared).tiling;
  newest == kNoTiling ? Retile(state, buffer) : Use(state, buffer, newest);
}

void Retile(State& state, Buffer& buffer) {
  const TilingId id = ++state.last_tiling;
  SharedTiling& tiling = state.tilings[id];
  tiling.declared = buffer.declared;
  tiling.index.value = std::make_shared<Tiling>(buffer.declaration());
  tiling.metadata_bytes = EmptyTilingMetadata();
  state.metadata_bytes += tiling.metadata_bytes;
  Refer(state, state.declarations.at(buffer.declared).tiling, id);

  // The old tiling holds the layouts until the new one does.
  TilingId old = kNoTiling;
  Refer(state, old, buffer.tiling);
  const std::shared_ptr<const Tiling> tiles = buffer.lookups->tiling;
  Use(state, buffer, id);
  buffer.lookups->by_slot.clear();
  for (Put& put : buffer.puts) {
    put.slot = AddToTiling(state, buffer, tiles->DigestAt(put.slot), tiles->LayoutAt(put.slot));
    buffer.lookups->by_slot.emplace(put.slot, put.slot);
  }
  Refer(state, old, kNoTiling);
}

std::uint64_t RetileMetadata(const Buffer& buffer) {
  std::uint64_t bytes = EmptyTilingMetadata();
  for (const Put& put : buffer.puts) {
    bytes += TiledMetadata(*buffer.tiles().LayoutAt(put.slot), buffer.tiles());
  }
  return bytes;
}

Tiling::Slot AddToTiling(State& state, Buffer& buffer, const Digest& digest,
                         std::shared_ptr<const Layout> layout) {
  SharedTiling& tiling = state.tilings.at(buffer.tiling);
  Tiling& index = *tiling.index.value;
  const std::uint64_t bytes = TiledMetadata(*layout, index);
  tiling.metadata_bytes += bytes;
  state.metadata_bytes += bytes;
  tiling.layouts.push_back(digest);
  return Index(index, digest, Hold(state, state.layouts, digest, std::move(layout)));
}

void LeaveTiling(State& state, Buffer& buffer) { Use(state, buffer, kNoTiling); }

void AbandonOvergrownTiling(State& state, const Buffer& buffer) {
  TilingId& newest = state.declarations.at(buffer.declared).tiling;
  const std::size_t usual = std::max(buffer.puts.size(), buffer.sealed.members.size());
  if (newest != kNoTiling && state.tilings.at(newest).layouts.size() > 2 * usual) {
    Refer(state, newest, kNoTiling);
  }
}

bool PruneTilings(State& state, const Stream& stream) {
  std::map<TilingId, std::vector<Buffer*>> users;
  for (const Generation generation : std::views::values(stream.live)) {
    Buffer& buffer = state.buffers.at(generation);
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
    return true;
  }
  return false;
}

void RebuildTilings(State& state) {
  for (SharedTiling& tiling : std::views::values(state.tilings)) {
    tiling.index.value = std::make_shared<Tiling>(*state.declarations.at(tiling.declared).value);
    for (const Digest& layout : tiling.layouts) {
      Index(*tiling.index.value, layout, state.layouts.at(layout));
    }
  }
}

}  // namespace sluice::core
