// How release 0.1.0 applied its log, without the answers that it gave.
//
// A log holds commands, not their outcomes. Other rules could refuse a put that was acknowledged,
// or number a step otherwise than its fragments are. So nothing in this folder may ever decide
// differently, whatever is wrong with it. src/core explains the ideas.
#pragma once

#include "migration/v1/state.h"

namespace sluice::migration::v1 {

struct StreamContext {
  State& state;
  const std::string& name;
  Stream& stream;
};

// entries.cpp
void ApplyEntry(State& state, ByteView entry);

// costs.cpp: in bytes of the ledger's memory.
inline constexpr std::uint64_t kPutCost = 209;
inline constexpr std::uint64_t kSealMarkCost = 66;
inline constexpr std::uint64_t kEmptyTilingCost = 984;
[[nodiscard]] std::uint64_t CostOf(const Declaration& declaration);
[[nodiscard]] std::uint64_t CostOf(const Layout& layout);
[[nodiscard]] std::uint64_t CostOf(const Striping& put);
[[nodiscard]] std::uint64_t CostOf(const WriterLease& writer);
[[nodiscard]] std::uint64_t CostOf(const Predecessor& writer);
[[nodiscard]] std::uint64_t CostOf(const Buffer& buffer);
[[nodiscard]] std::uint64_t CostOf(const Stream& stream, const std::string& name);
[[nodiscard]] std::uint64_t EmptyBufferCost(const Declaration& declaration);
[[nodiscard]] std::uint64_t TiledCost(const Layout& layout, const Tiling& tiling);
[[nodiscard]] std::uint64_t FillingCost(const State& state, const Buffer& buffer);
[[nodiscard]] std::uint64_t LeastCost(const Declaration& declaration);

// budget.cpp
[[nodiscard]] bool BacklogMayAdd(const State& state, const Stream& stream, Step step,
                                 Growth growth);
[[nodiscard]] bool LedgerHasRoom(const State& state, const Stream& stream, Step step,
                                 Growth growth);
[[nodiscard]] bool MakeRoomForWriter(State& state, const Stream& stream, const WriterLease& lease);
[[nodiscard]] bool MakeRoomForNewStream(State& state);
[[nodiscard]] bool Shed(State& state, const Stream& stream, Step step);
[[nodiscard]] bool TryOverdraw(State& state, const Buffer& buffer, Growth growth);
void RelieveShortages(State& state);
void ReckonStream(State& state, const std::string& name, Stream& stream);

// admission.cpp
void Admit(State& state);
[[nodiscard]] bool EverFits(const State& state, const Declaration& declaration);
[[nodiscard]] bool HasGapBefore(const Stream& stream, Step step);
[[nodiscard]] bool IsDue(const State& state, const Buffer& buffer);

// tilings.cpp
enum class Fit : std::uint8_t { kFree, kDisplacesOthers, kOverlaps };
[[nodiscard]] Fit FitOf(const State& state, const Buffer& buffer, const Layout& layout);
[[nodiscard]] std::optional<Slot> SlotOf(const State& state, const Buffer& buffer,
                                         const Digest& layout);
void HoldDeclaration(State& state, Buffer& buffer, std::shared_ptr<const Declaration> declaration);
void LetGoOfDeclaration(State& state, Buffer& buffer);
Slot AddToTiling(State& state, Buffer& buffer, const Digest& digest,
                 std::shared_ptr<const Layout> layout);
void Retile(State& state, Buffer& buffer);
[[nodiscard]] std::uint64_t RetileCost(const State& state, const Buffer& buffer);
void AbandonOvergrownTiling(State& state, const Buffer& buffer);
[[nodiscard]] bool PruneTilings(State& state, const Stream& stream);
void RebuildLookups(State& state);

// buffers.cpp
[[nodiscard]] Buffer* FindLive(State& state, const Stream& stream, Step step);
[[nodiscard]] Buffer* FindRemembered(State& state, const Stream& stream, Step step);
[[nodiscard]] std::optional<std::size_t> FindGroup(const Buffer& buffer, const Consumer& consumer);
[[nodiscard]] std::uint64_t ExpectedBytes(const Declaration& declaration);
[[nodiscard]] std::uint64_t FragmentsOf(const Striping& striping);
[[nodiscard]] std::uint64_t StoredBytesOf(const Striping& striping, std::uint64_t fragment);
void CreateBuffer(StreamContext& context, Step step, const Digest& declared,
                  std::shared_ptr<const Declaration> declaration);
void ReckonPromise(State& state, Buffer& buffer);
void Reckon(State& state, Buffer& buffer);
void SetShare(State& state, Buffer& buffer, NodeId node, const Share& share);
void ApplyRetirements(const Stream& stream, Buffer& buffer);
void FreeIfReleased(State& state, Buffer& buffer);
void Discard(State& state, Buffer& buffer);
void ForgetRemembered(State& state, Generation generation);
void Note(std::set<Step>& steps, Step step);

// puts.cpp
void Apply(StreamContext& context, Declare& declare);
void Apply(StreamContext& context, Commit& commit);

// streams.cpp
void Apply(StreamContext& context, const Pin& pin);
void Apply(StreamContext& context, const Unpin& unpin);
void Apply(StreamContext& context, const WithdrawPins& withdrawal);
void Apply(StreamContext& context, const Release& release);
void Apply(StreamContext& context, const Retire& retire);
void Apply(StreamContext& context, const CloseStream& close);
void Apply(StreamContext& context, const Abort& abort);
void Apply(StreamContext& context, const Rewind& rewind);

// writers.cpp
void Apply(StreamContext& context, const SetWriter& change);
void Apply(StreamContext& context, const WithdrawWriter& withdrawal);
void Apply(StreamContext& context, const SetLost& change);
void ForgetWriters(Stream& stream);

// nodes.cpp
[[nodiscard]] Node* FindNode(State& state, const Receipt& receipt);
[[nodiscard]] bool MayHold(const State& state, NodeId node, std::span<const NodeId> others);
void Apply(State& state, const Join& join);
void Apply(State& state, const Recovered& recovered);
void Apply(State& state, const DeclareDead& death);
void Apply(State& state, const Drain& drain);
void Apply(State& state, const Remove& remove);
void Apply(State& state, const ReportRepair& report);

// upkeep.cpp
void Apply(State& state, Buffer& buffer, const Expire& expire);
void Apply(State& state, Buffer& buffer, const EndPins& end);
void Apply(State& state, Buffer& buffer, const StartSpill& start);
void Apply(State& state, Buffer& buffer, const Spilled& spilled);
void Apply(State& state, Buffer& buffer, const Adopt& adopt);
void Apply(State& state, Buffer& buffer, const Fence& fence);

}  // namespace sluice::migration::v1
