// Moving a fragment to another node, without taking it off flash.
//
// A copy that is synced is dropped only once the new one is, and the move is on disk. So a fragment
// leaves a living node's flash only for its adopter's. A dead node's cannot wait for that, and is
// adopted in memory. If that node returns before flash has taken the fragment, it takes it back.
//
// A living node sheds a share that it cannot rebuild for lack of room, which then moves likewise.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// How much of the node's share is said to be on its flash now.
[[nodiscard]] std::uint64_t OnFlash(const StagedStep& staged, NodeId node);
[[nodiscard]] std::vector<NodeId> Shedders(const StagedStep& staged);

// Whether a fragment is misplaced, or its node sheds it.
[[nodiscard]] bool MustMove(const Overview& state, const StagedStep& staged,
                            const PlacementView& placement, std::uint32_t fragment);
[[nodiscard]] bool MustMove(const Overview& state, const StagedStep& staged, const Stripe& stripe,
                            std::size_t column);
// False only if none of the put's must. It takes no walk over them.
[[nodiscard]] bool MayHaveToMove(const Overview& state, const StagedStep& staged,
                                 const PlacementView& placement);
// Whether `node` could take such a fragment, room aside.
[[nodiscard]] bool CanTake(const Overview& state, const StagedStep& staged,
                           const PlacementView& placement, std::uint32_t fragment, NodeId node);
// By the ledger's count, which may be too high or too low.
[[nodiscard]] bool HasRoomFor(const Node& node, std::uint64_t bytes, bool onto_flash);
// The one node that should take it, the same on every replica; kNoNode if none that can has
// room, which `onto_flash` means on flash too. Within as many rounds as there are
// nodes, each that can has had its turn.
[[nodiscard]] NodeId AdopterOf(const Overview& state, const StagedStep& staged,
                               const PlacementView& placement, std::uint32_t fragment,
                               std::uint64_t round, bool onto_flash);

// Whether the node's part of the step has been said to be on flash, and so must stay there.
[[nodiscard]] bool KeptOnFlash(const StagedStep& staged, NodeId node);
// Whether the fragments of the step that `holder` has may move only from flash to flash.
[[nodiscard]] bool MovesOnFlash(const Overview& state, const StagedStep& staged, NodeId holder);
// Whether `node`, which has a copy of the fragment on flash, may take it back from its holder.
[[nodiscard]] bool MayTakeBack(const Overview& state, const StagedStep& staged,
                               const PlacementView& placement, std::uint32_t fragment, NodeId node);
// Whether it may not only because repair has since put another of the stripe into its domain, or
// filled its rack.
[[nodiscard]] bool IsCrowdedOut(const Overview& state, const StagedStep& staged,
                                const PlacementView& placement, std::uint32_t fragment,
                                NodeId node);
// Whether a reboot may still need another node's copy on flash of a fragment that `holder` has.
[[nodiscard]] bool NeedsOldCopies(const Overview& state, const StagedStep& staged, NodeId holder);

// Its sender watches the state, so it does nothing rather than fail.
void Apply(State& state, StagedStep& staged, const Adopt& adopt);

// Fails if the node's fragments could not all be moved to the nodes that would stay.
[[nodiscard]] Status CheckCanEmpty(const State& state, NodeId node);
// Whether the node is draining, and nothing can be wanted of it any more.
[[nodiscard]] bool Drained(const State& state, const Node& node);

void ForgetLeftCopiesIfSynced(StagedStep& staged);
// After a node has got back what was written off.
void NoteRegained(StagedStep& staged);

}  // namespace sluice::core
