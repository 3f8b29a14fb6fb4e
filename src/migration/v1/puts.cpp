// Declaring a step, and committing puts to it.
#include <algorithm>
#include <ranges>

#include "base/striping.h"
#include "geometry/box.h"
#include "migration/v1/convert.h"
#include "migration/v1/rules.h"
#include "migration/v2/protocol/declaration.h"

namespace sluice::migration::v1 {
namespace {

template <class T>
std::shared_ptr<const T> Resolve(const std::map<Digest, Interned<T>>& pool, Named<T>& named) {
  if (pool.contains(named.digest)) return pool.at(named.digest).value;
  return named.body ? std::make_shared<const T>(std::move(*named.body)) : nullptr;
}

void Wake(State& state, Buffer& buffer) {
  ++buffer.progress;
  state.changes->room |= std::exchange(buffer.expired, false);
}

void DeclareNew(StreamContext& context, Step step, Named<Declaration>& named) {
  auto& [state, name, stream] = context;
  const auto declaration = Resolve(state.declarations, named);
  // Clients made the same check before they sent one, so only a forged declaration fails it.
  if (!declaration || step > kMaxStep || !v2::CheckDeclaration(Convert(*declaration)) ||
      !EverFits(state, *declaration)) {
    return;
  }
  const std::uint64_t own = EmptyBufferCost(*declaration) + kEmptyTilingCost;
  const std::uint64_t whole = own + CostOf(*declaration);
  const std::size_t ranks = declaration->participants;
  const std::uint64_t marks = (ranks - std::min(ranks, stream.last_seals.size())) * kSealMarkCost;
  do {
    const std::uint64_t added = marks + (state.declarations.contains(named.digest) ? own : whole);
    if (LedgerHasRoom(state, stream, step, {added, whole})) {
      return CreateBuffer(context, step, named.digest, declaration);
    }
  } while (Shed(state, stream, step));
}

// 0 unless the layout is of the declared arrays.
std::uint64_t BytesOf(const Layout& layout, const Declaration& declaration) {
  std::uint64_t offset = 0;
  std::uint64_t pieces = 0;
  for (const Patch& patch : layout) {
    pieces += patch.arrays;
    if (patch.arrays == 0 || patch.offset != offset || pieces > 262'144 ||
        std::uint64_t{patch.first_array} + patch.arrays > declaration.arrays.size()) {
      return 0;
    }
    for (const ArraySpec& array :
         std::span(declaration.arrays).subspan(patch.first_array, patch.arrays)) {
      if (SizeOf(array.dtype) != patch.element_bytes || !geometry::Inside(patch.box, array.shape)) {
        return 0;
      }
      const std::uint64_t bytes = geometry::Elements(patch.box.count) * patch.element_bytes;
      if (bytes == 0 || __builtin_add_overflow(offset, bytes, &offset)) return 0;
    }
  }
  return offset;
}

bool IsProtected(State& state, const Buffer& buffer, const Commit& commit,
                 const Placement& placement) {
  const auto& [bytes, fragment_bytes, data, parity] = placement.striping;
  if (!sluice::Striping{bytes, fragment_bytes, data, parity}.Valid() ||
      parity != state.policy.parity || placement.nodes.size() != FragmentsOf(placement.striping) ||
      buffer.lookups->by_id.contains(placement.put) || commit.generation != buffer.generation ||
      buffer.fenced.contains(placement.put) || commit.as_of < buffer.all_fenced_at) {
    return false;
  }
  for (std::size_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    const NodeId id = placement.nodes[fragment];
    const bool empty = StoredBytesOf(placement.striping, fragment) == 0;
    if (id == kNoNode && empty) continue;
    const auto receipt = std::ranges::find(commit.receipts, id, &Receipt::node);
    const auto earlier =
        std::span(placement.nodes).first(fragment).last(fragment % (data + parity));
    if (empty || receipt == commit.receipts.end() || FindNode(state, *receipt) == nullptr ||
        !MayHold(state, id, earlier)) {
      return false;
    }
  }
  return true;
}

// Finds the put room in the ledger, and a place in the buffer's tiling.
std::optional<Slot> MakeRoom(StreamContext& context, Buffer& buffer, const Digest& digest,
                             const std::shared_ptr<const Layout>& layout, std::uint64_t own) {
  auto& [state, name, stream] = context;
  for (;;) {
    const std::optional<Slot> slot = SlotOf(state, buffer, digest);
    const Fit fit = slot ? Fit::kFree : FitOf(state, buffer, *layout);
    if (fit == Fit::kOverlaps) return std::nullopt;
    const bool held = state.layouts.contains(digest);
    const std::uint64_t body = held ? state.layouts.at(digest).metadata_bytes : CostOf(*layout);
    const std::uint64_t tiled = TiledCost(*layout, state.tilings.at(buffer.tiling));
    Growth cost{own + (held ? 0 : body) + (slot ? 0 : tiled), own + body + tiled};
    if (fit == Fit::kDisplacesOthers) cost.added += RetileCost(state, buffer);
    if (stream.metadata_bytes + buffer.whole_metadata + cost.whole > state.step_limit()) {
      return std::nullopt;
    }
    const bool room = LedgerHasRoom(state, stream, buffer.step, cost);
    if (!room && Shed(state, stream, buffer.step)) continue;
    if (!room && !TryOverdraw(state, buffer, cost)) {
      buffer.short_of = cost;
      Reckon(state, buffer);
      return std::nullopt;
    }
    buffer.whole_metadata += cost.whole;
    if (fit == Fit::kDisplacesOthers) Retile(state, buffer);
    return slot ? *slot : AddToTiling(state, buffer, digest, layout);
  }
}

void Record(State& state, Buffer& buffer, const Put& put, const Placement& placement) {
  buffer.puts_metadata += CostOf(placement.striping);
  state.metadata_bytes += CostOf(placement.striping);
  buffer.lookups->by_slot.emplace(put.slot, buffer.puts.size());
  buffer.lookups->by_id.emplace(placement.put, buffer.puts.size());
  buffer.puts.push_back(put);
  buffer.placed.push_back({placement.put, placement.striping, buffer.fragment_nodes.size()});
  buffer.written_bytes += placement.striping.bytes;
  const std::size_t shares = buffer.shares.size();
  for (std::size_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    const NodeId node = buffer.fragment_nodes.emplace_back(placement.nodes[fragment]);
    if (node == kNoNode) continue;
    const std::uint64_t bytes = StoredBytesOf(placement.striping, fragment);
    const Share share = buffer.ShareOf(node);
    SetShare(state, buffer, node, {share.bytes + bytes, share.spilled, share.evicted});
    buffer.stored_bytes += bytes;
  }
  buffer.shares.size() > shares ? Reckon(state, buffer) : ReckonPromise(state, buffer);
}

bool AddPut(StreamContext& context, Buffer& buffer, Commit& commit, Named<Layout>& named) {
  State& state = context.state;
  const auto layout = Resolve(state.layouts, named);
  if (!layout || !commit.placement) return false;
  const Placement& placement = *commit.placement;
  const std::uint64_t bytes = BytesOf(*layout, buffer.declaration());
  if ((!state.layouts.contains(named.digest) && DigestOf(Encode(*layout)) != named.digest) ||
      bytes == 0 || bytes > buffer.expected_bytes - buffer.written_bytes ||
      bytes != placement.striping.bytes || !IsProtected(state, buffer, commit, placement)) {
    return false;
  }
  const auto slot = MakeRoom(context, buffer, named.digest, layout, CostOf(placement.striping));
  if (slot) Record(state, buffer, {commit.participant, *slot, commit.contents}, placement);
  return slot.has_value();
}

}  // namespace

void Apply(StreamContext& context, Declare& declare) {
  auto& [state, name, stream] = context;
  if (Buffer* live = FindLive(state, stream, declare.step)) {
    const bool agrees = !declare.declaration || declare.declaration->digest == live->declared;
    if (agrees && live->expired && live->epoch == stream.epoch()) Wake(state, *live);
  } else if (declare.declaration && !stream.remembered.contains(declare.step) &&
             !stream.given_up.contains(declare.step) && !stream.freed.Has(declare.step)) {
    DeclareNew(context, declare.step, *declare.declaration);
  }
}

void Apply(StreamContext& context, Commit& commit) {
  auto& [state, name, stream] = context;
  Buffer* const live = FindLive(state, stream, commit.step);
  if (live == nullptr || commit.participant >= live->declaration().participants) return;
  Buffer& buffer = *live;
  const bool sealed = buffer.sealed.Has(commit.participant);
  const Digest layout = commit.layout ? commit.layout->digest : Digest{};
  const std::optional<Slot> slot = SlotOf(state, buffer, layout);
  const bool taken = commit.layout && slot && buffer.lookups->by_slot.contains(*slot);
  if (taken) {
    const Put& earlier = buffer.puts[buffer.lookups->by_slot.at(*slot)];
    if (earlier.participant != commit.participant || earlier.contents != commit.contents) return;
  }
  const bool repeat = taken || !commit.layout;
  if (repeat && commit.placement) Apply(state, buffer, Fence{commit.placement->put});
  if (sealed || (repeat && !commit.seal) || buffer.epoch != stream.epoch() || !buffer.reservation) {
    return;
  }
  if (!taken && commit.layout && !AddPut(context, buffer, commit, *commit.layout)) return;
  Wake(state, buffer);
  if (!commit.seal) return;
  buffer.sealed.Add(commit.participant);
  stream.last_seals.at(commit.participant) =
      HashOf(commit.step, buffer.declared.low, layout.low, layout.high, commit.contents.low,
             commit.contents.high);
  if (!buffer.complete()) return;
  buffer.fenced.clear();
  Reckon(state, buffer);
  state.changes->room = true;
  FreeIfReleased(state, buffer);
}

}  // namespace sluice::migration::v1
