// What the ledger's records cost a node in memory. Each figure is an upper bound, on the heap and
// on the encoded copies that a voter holds, and is the same on every replica.
#pragma once

#include "core/state.h"

namespace sluice::core {

// At worst, a voter holds a log as long as a snapshot, one snapshot on its way to a peer, and three
// copies of another that it is encoding, saving or installing.
inline constexpr std::uint64_t kSnapshotCopies = 5;
// A pool that empties gives its table back.
inline constexpr std::uint64_t kMostBucketsPerEntry = 4;

// The most that the records may cost, for the node with the least room.
[[nodiscard]] std::uint64_t MetadataBudget(const State& state);
// The most boxes or arrays that one request may name. It is unpacked outside that budget.
[[nodiscard]] std::uint64_t MaxRequestItems(const State& state);

[[nodiscard]] std::uint64_t MetadataOf(const Declaration& declaration);
[[nodiscard]] std::uint64_t MetadataOf(const Layout& layout);
// A put of a live buffer, with this placement.
[[nodiscard]] std::uint64_t MetadataOf(const Placement& put);
[[nodiscard]] std::uint64_t MetadataOf(const WriterLease& writer);
[[nodiscard]] std::uint64_t MetadataOf(const Predecessor& writer);
// Without its puts.
[[nodiscard]] std::uint64_t MetadataOf(const Buffer& buffer);
// Without its buffers and writers.
[[nodiscard]] std::uint64_t MetadataOf(const Stream& stream, const std::string& name);
[[nodiscard]] std::uint64_t MetadataOf(const DormantStreams& dormant);

// The puts of a buffer that has been freed.
[[nodiscard]] std::uint64_t RememberedPutsMetadata(const Buffer& buffer);
// What a step of this declaration adds to its stream's record.
[[nodiscard]] std::uint64_t SealMarksMetadata(const Stream& stream, const Declaration& declaration);
// A buffer of this declaration, before anything is put or pinned.
[[nodiscard]] std::uint64_t EmptyBufferMetadata(const Declaration& declaration);
[[nodiscard]] std::uint64_t EmptyTilingMetadata();
// A layout's place in a tiling.
[[nodiscard]] std::uint64_t TiledMetadata(const Layout& layout, const Tiling& tiling);

// What one put from each participant adds, if they are of equal size and their layouts known.
[[nodiscard]] std::uint64_t FillingMetadata(const State& state, const Buffer& buffer);
// The least that a stream's first step takes: a put, a box and a lease for each participant.
[[nodiscard]] std::uint64_t LeastMetadata(const Declaration& declaration);

}  // namespace sluice::core
