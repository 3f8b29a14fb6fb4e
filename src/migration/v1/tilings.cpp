// Declarations, layouts and tilings, which buffers share.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

std::vector<geometry::BoxIndex::Range> RangesOf(const Patch& patch, std::size_t axes) {
  std::vector<geometry::BoxIndex::Range> ranges(axes, {0, 1});
  ranges[0] = {patch.first_array, patch.first_array + patch.arrays};
  for (std::size_t axis = 0; axis < patch.box.start.size(); ++axis) {
    ranges[axis + 1] = {patch.box.start[axis], patch.box.start[axis] + patch.box.count[axis]};
  }
  return ranges;
}

void StartIndex(Tiling& tiling, const Declaration& declaration) {
  std::size_t axes = 0;
  for (const ArraySpec& array : declaration.arrays) axes = std::max(axes, array.shape.size());
  tiling.lookups->axes = axes + 1;
  tiling.lookups->boxes.emplace(axes + 1);
}

Slot Index(Tiling& tiling, const Digest& digest, const Layout& layout) {
  Tiling::Lookups& lookups = tiling.lookups.value;
  const auto slot = static_cast<Slot>(lookups.slots.size());
  lookups.slots.emplace(digest, slot);
  for (const Patch& patch : layout) {
    lookups.boxes.value().Add(RangesOf(patch, lookups.axes));
    lookups.slot_of_box.push_back(slot);
  }
  return slot;
}

template <class T>
Interned<T>& Hold(State& state, Interned<T>& interned, std::shared_ptr<const T> value) {
  if (interned.references++ > 0) return interned;
  interned.metadata_bytes = CostOf(*value);
  interned.value = std::move(value);
  state.metadata_bytes += interned.metadata_bytes;
  return interned;
}

// The entry, if that was its last reference.
template <class Map>
typename Map::node_type LetGo(State& state, Map& pool, const typename Map::key_type& key) {
  const auto found = pool.find(key);
  if (--found->second.references > 0) return {};
  state.metadata_bytes -= found->second.metadata_bytes;
  return pool.extract(found);
}

void Refer(State& state, TilingId& reference, TilingId tiling) {
  if (tiling != 0) ++state.tilings.at(tiling).references;
  const TilingId before = std::exchange(reference, tiling);
  if (before == 0) return;
  if (const auto unused = LetGo(state, state.tilings, before)) {
    for (const Digest& layout : unused.mapped().layouts) LetGo(state, state.layouts, layout);
  }
}

std::uint64_t HeldOnlyBy(const State& state, const Tiling& tiling,
                         const std::vector<Buffer*>& users) {
  std::vector<bool> used(tiling.layouts.size());
  for (const Buffer* buffer : users) {
    for (const Put& put : buffer->puts) used[put.slot] = true;
  }
  std::uint64_t bytes = tiling.metadata_bytes;
  for (Slot slot = 0; slot < used.size(); ++slot) {
    const Interned<Layout>& layout = state.layouts.at(tiling.layouts[slot]);
    if (!used[slot] && layout.references == 1) bytes += layout.metadata_bytes;
  }
  return bytes;
}

}  // namespace

Fit FitOf(const State& state, const Buffer& buffer, const Layout& layout) {
  const Tiling::Lookups& tiling = state.tilings.at(buffer.tiling).lookups.value;
  geometry::BoxIndex own(tiling.axes);
  Fit fit = Fit::kFree;
  for (const Patch& patch : layout) {
    const auto ranges = RangesOf(patch, tiling.axes);
    own.ForEachMeeting(ranges, [&](std::size_t /*box*/) { fit = Fit::kOverlaps; });
    own.Add(ranges);
    tiling.boxes.value().ForEachMeeting(ranges, [&](std::size_t box) {
      const bool put = buffer.lookups->by_slot.contains(tiling.slot_of_box[box]);
      fit = std::max(fit, put ? Fit::kOverlaps : Fit::kDisplacesOthers);
    });
  }
  return fit;
}

std::optional<Slot> SlotOf(const State& state, const Buffer& buffer, const Digest& layout) {
  const auto& slots = state.tilings.at(buffer.tiling).lookups->slots;
  return slots.contains(layout) ? std::optional(slots.at(layout)) : std::nullopt;
}

void HoldDeclaration(State& state, Buffer& buffer, std::shared_ptr<const Declaration> declaration) {
  const auto& held = Hold(state, state.declarations[buffer.declared], std::move(declaration));
  buffer.lookups->declaration = held.value;
  held.tiling == 0 ? Retile(state, buffer) : Refer(state, buffer.tiling, held.tiling);
}

void LetGoOfDeclaration(State& state, Buffer& buffer) {
  Refer(state, buffer.tiling, 0);
  if (auto unused = LetGo(state, state.declarations, buffer.declared)) {
    Refer(state, unused.mapped().tiling, 0);
  }
}

Slot AddToTiling(State& state, Buffer& buffer, const Digest& digest,
                 std::shared_ptr<const Layout> layout) {
  Tiling& tiling = state.tilings.at(buffer.tiling);
  tiling.metadata_bytes += TiledCost(*layout, tiling);
  state.metadata_bytes += TiledCost(*layout, tiling);
  tiling.layouts.push_back(digest);
  return Index(tiling, digest, *Hold(state, state.layouts[digest], std::move(layout)).value);
}

void Retile(State& state, Buffer& buffer) {
  const TilingId id = ++state.last_tiling;
  Tiling& tiling = state.tilings[id];
  tiling.declared = buffer.declared;
  tiling.metadata_bytes = kEmptyTilingCost;
  StartIndex(tiling, buffer.declaration());
  state.metadata_bytes += kEmptyTilingCost;
  Refer(state, state.declarations.at(buffer.declared).tiling, id);
  TilingId old = std::exchange(buffer.tiling, 0);
  Refer(state, buffer.tiling, id);
  buffer.lookups->by_slot.clear();
  for (Put& put : buffer.puts) {
    const Digest& layout = state.tilings.at(old).layouts[put.slot];
    put.slot = AddToTiling(state, buffer, layout, state.layouts.at(layout).value);
    buffer.lookups->by_slot.emplace(put.slot, put.slot);
  }
  Refer(state, old, 0);
}

std::uint64_t RetileCost(const State& state, const Buffer& buffer) {
  const Tiling& tiling = state.tilings.at(buffer.tiling);
  std::uint64_t bytes = kEmptyTilingCost;
  for (const Put& put : buffer.puts) {
    bytes += TiledCost(*state.layouts.at(tiling.layouts[put.slot]).value, tiling);
  }
  return bytes;
}

void AbandonOvergrownTiling(State& state, const Buffer& buffer) {
  TilingId& newest = state.declarations.at(buffer.declared).tiling;
  const std::size_t usual = std::max(buffer.puts.size(), buffer.sealed.members.size());
  if (newest != 0 && state.tilings.at(newest).layouts.size() > 2 * usual) Refer(state, newest, 0);
}

bool PruneTilings(State& state, const Stream& stream) {
  std::map<TilingId, std::vector<Buffer*>> users;
  for (const Generation generation : std::views::values(stream.live)) {
    Buffer& buffer = state.buffers.at(generation);
    users[buffer.tiling].push_back(&buffer);
    users.try_emplace(state.declarations.at(buffer.declared).tiling);
  }
  users.erase(0);
  for (const auto& [id, buffers] : users) {
    const Tiling& tiling = state.tilings.at(id);
    TilingId& newest = state.declarations.at(tiling.declared).tiling;
    if (tiling.references > buffers.size() + (newest == id ? 1 : 0)) continue;
    std::uint64_t apart = 0;
    for (const Buffer* buffer : buffers) apart += RetileCost(state, *buffer);
    if (apart >= HeldOnlyBy(state, tiling, buffers)) continue;
    if (newest == id) Refer(state, newest, 0);
    for (Buffer* buffer : buffers) Retile(state, *buffer);
    return true;
  }
  return false;
}

void RebuildLookups(State& state) {
  for (Tiling& tiling : std::views::values(state.tilings)) {
    StartIndex(tiling, *state.declarations.at(tiling.declared).value);
    for (const Digest& id : tiling.layouts) Index(tiling, id, *state.layouts.at(id).value);
  }
  for (auto* buffers : {&state.buffers, &state.remembered}) {
    for (Buffer& buffer : std::views::values(*buffers)) {
      Buffer::Lookups& lookups = buffer.lookups.value;
      lookups.declaration = state.declarations.at(buffer.declared).value;
      for (const Put& put : buffer.puts) lookups.by_slot.emplace(put.slot, lookups.by_slot.size());
      for (const PlacedPut& put : buffer.placed) {
        lookups.by_id.emplace(put.put, lookups.by_id.size());
      }
    }
  }
}

}  // namespace sluice::migration::v1
