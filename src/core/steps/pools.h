// Declarations, lists of boxes and tilings: kept once for all the buffers that use them, and
// counted.
#pragma once

#include "core/state.h"

namespace sluice::core {

// Each Hold is matched by one LetGo. Lists are held by tilings, and tilings by buffers.
const Interned<Declaration>& HoldDeclaration(State& state, const Digest& digest,
                                             std::shared_ptr<const Declaration> declaration);
void LetGoOfDeclaration(State& state, const Digest& digest);
// Before the buffer's `pooled_as` becomes `digest`.
void ReplaceDeclaration(State& state, Buffer& buffer, const Digest& digest, Declaration value);
// For what the buffer refers to, when it becomes settled or ceases to be.
void CountPooledAsSettled(State& state, const Buffer& buffer, bool settled);

// The tiling of its declaration's latest buffer, if there is one. For a buffer with no puts.
void UseNewestTiling(State& state, Buffer& buffer);
// Gives the buffer a tiling with only its own layouts, which later buffers will share.
void Retile(State& state, Buffer& buffer);
// The most that Retile adds to the ledger.
[[nodiscard]] std::uint64_t RetileMetadata(const Buffer& buffer);
// The layout overlaps none that is there.
Tiling::Slot AddToTiling(State& state, Buffer& buffer, const Boxes& boxes);
// With the lists that the ledger already has. Nothing if it is malformed.
[[nodiscard]] std::optional<Boxes> OpenLayout(const State& state, PackedLayout body);
// A layout that one of the stream's steps near this one has used.
[[nodiscard]] std::optional<Boxes> FindLayout(const State& state, const Buffer& buffer,
                                              const Digest& digest);
void LeaveTiling(State& state, Buffer& buffer);
// When its catalog goes away. A tiling that no buffer uses is then not kept for later ones either.
void LeaveTilingForLong(State& state, Buffer& buffer);
// When that returns. Gives the buffer `puts`, whose layouts have these outlines and name these
// lists, and a tiling that has those: another step's if it can.
void ReturnToTiling(State& state, Buffer& buffer, std::vector<Put> puts,
                    const std::vector<Bytes>& outlines, const std::map<Digest, Bytes>& lists);
// A decomposition that wanders would grow the shared tiling without end. Later buffers start a new
// one, if it has far more layouts than this finished buffer needed.
void AbandonOvergrownTiling(State& state, const Buffer& buffer);
// Drops layouts that the stream's buffers inherited and do not use. Whether that made room.
bool PruneTilings(State& state, const Stream& stream);

// For a buffer that comes from another ledger, whose tilings so far became the `taken` ones.
using TakenTilings = std::map<TilingId, TilingId>;
void TakeIntoPools(State& state, Buffer& buffer, TakenTilings& taken);

// Works out the tilings' indexes, which a snapshot leaves out.
void RebuildTilings(State& state);

}  // namespace sluice::core
