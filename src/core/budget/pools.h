// Declarations, lists of boxes and tilings: kept once for all the steps that use them, and
// counted.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Each Hold is matched by one LetGo. Lists are held by tilings, and tilings by steps.
const Interned<Declaration>& HoldDeclaration(State& state, const Digest& digest,
                                             std::shared_ptr<const Declaration> declaration);
void LetGoOfDeclaration(State& state, const Digest& digest);
// Before the step's `pooled_as` becomes `digest`.
void ReplaceDeclaration(State& state, StagedStep& staged, const Digest& digest, Declaration value);
// For what the step refers to, when it becomes settled or ceases to be.
void CountPooledAsSettled(State& state, const StagedStep& staged, bool settled);

// The tiling of its declaration's latest step, if there is one. For a step with no puts.
void UseNewestTiling(State& state, StagedStep& staged);
// Gives the step a tiling with only its own layouts, which later steps will share.
void Retile(State& state, StagedStep& staged);
// The most that Retile adds to the ledger.
[[nodiscard]] std::uint64_t RetileMetadata(const StagedStep& staged);
// The layout overlaps none that is there.
Tiling::Slot AddToTiling(State& state, StagedStep& staged, const Boxes& boxes);
// With the lists that the ledger already has. Nothing if it is malformed.
[[nodiscard]] std::optional<Boxes> OpenLayout(const State& state, PackedLayout body);
// A layout that one of the stream's steps near this one has used.
[[nodiscard]] std::optional<Boxes> FindLayout(const State& state, const StagedStep& staged,
                                              const Digest& digest);
void LeaveTiling(State& state, StagedStep& staged);
// When its catalog goes away. A tiling that no step uses is then not kept for later ones either.
void LeaveTilingForLong(State& state, StagedStep& staged);
// When that returns. Gives the step `puts`, whose layouts have these outlines and name these
// lists, and a tiling that has those: another step's if it can.
void ReturnToTiling(State& state, StagedStep& staged, std::vector<Put> puts,
                    const std::vector<Bytes>& outlines, const std::map<Digest, Bytes>& lists);
// A decomposition that wanders would grow the shared tiling without end. Later steps start a new
// one, if it has far more layouts than this finished step needed.
void AbandonOvergrownTiling(State& state, const StagedStep& staged);
// Drops layouts that the stream's steps inherited and do not use. Whether that made room.
bool PruneTilings(State& state, const Stream& stream);

// For a step that comes from another ledger, whose tilings so far became the `taken` ones.
using TakenTilings = std::map<TilingId, TilingId>;
void TakeIntoPools(State& state, StagedStep& staged, TakenTilings& taken);

// Works out the tilings' indexes, which a snapshot leaves out.
void RebuildTilings(State& state);

}  // namespace sluice::core
