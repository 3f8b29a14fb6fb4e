// What the ledger's records cost a node in memory. Each figure is an upper bound, on the heap and
// on the encoded copies that a voter holds, and is the same on every replica.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// At worst, a voter holds a log as long as a snapshot, one snapshot on its way to a peer, and three
// copies of another that it is encoding, saving or installing.
inline constexpr std::uint64_t kSnapshotCopies = 5;
// A pool that empties gives its table back.
inline constexpr std::uint64_t kMostBucketsPerEntry = 4;

// A page of leases, without what is on it.
inline constexpr std::uint64_t kLeasePageMetadata = 256;

// The most that the records may cost within the ledger's own share, on the node with the least,
[[nodiscard]] std::uint64_t OwnBudget(const Overview& state);
// and with what it has borrowed.
[[nodiscard]] inline std::uint64_t MetadataBudget(const State& state) {
  return OwnBudget(state) + state.loan_bytes;
}
// Whether a node that restarts now has the memory to pass through records of so many bytes, which
// an earlier state had. They are counted at about twice what they take.
[[nodiscard]] bool CouldReplay(const Overview& state, std::uint64_t replicated_bytes);
// The most boxes or arrays that one request may name. It is unpacked outside that budget.
[[nodiscard]] std::uint64_t MaxRequestItems(const Overview& state);

[[nodiscard]] std::uint64_t MetadataOf(const Declaration& declaration);
[[nodiscard]] std::uint64_t MetadataOf(const BoxList& list);
// The next put of a live step, with this placement.
[[nodiscard]] std::uint64_t MetadataOf(const State& state, const StagedStep& staged,
                                       const PackedPlacement& put, const BatchedPart& part = {});
// The part of that which goes to the stores, for their indexes.
[[nodiscard]] std::uint64_t IndexMetadata(const State& state, const StagedStep& staged,
                                          const Striping& put);
// What a page of leases holds.
[[nodiscard]] std::uint64_t LeasedMetadata(const Leases::Entry& entry);
[[nodiscard]] std::uint64_t LeasedMetadata(SessionId session);
[[nodiscard]] std::uint64_t LeasedMetadata(const std::string& host);
[[nodiscard]] std::uint64_t LeasedMetadata(const RunName& run);
// Without its puts.
[[nodiscard]] std::uint64_t MetadataOf(const StagedStep& staged);
// Without its steps.
[[nodiscard]] std::uint64_t MetadataOf(const Stream& stream, const std::string& name);
[[nodiscard]] std::uint64_t MetadataOf(const DormantStreams& dormant);

// Without its pages,
[[nodiscard]] std::uint64_t MetadataOf(const CatalogRecord& record);
// of which a node holds about so much, if the catalog has `bytes` and the domains are alike.
[[nodiscard]] std::uint64_t PagesMetadata(const State& state, std::uint64_t bytes);
// The catalogs that are returning or have returned: for one `use`, or for any.
[[nodiscard]] std::uint64_t RecalledMetadata(const State& state,
                                             std::optional<CatalogUse> use = std::nullopt);
// What MetadataOf gives at least, for as long as the step's catalog stays where it is.
[[nodiscard]] std::uint64_t LeastStepMetadata(const StagedStep& staged);
// The puts of a step that has been freed.
[[nodiscard]] std::uint64_t RememberedPutsMetadata(const StagedStep& staged);
// What a step of this declaration adds to its stream's record.
[[nodiscard]] std::uint64_t SealMarksMetadata(const Stream& stream, const Declaration& declaration);
// A step of this declaration, before anything is put or pinned.
[[nodiscard]] std::uint64_t EmptyStepMetadata(const Declaration& declaration);
[[nodiscard]] std::uint64_t EmptyTilingMetadata();
[[nodiscard]] std::uint64_t MetadataOf(const Subscriber& subscriber, const std::string& name);
// What a subscriber adds to each of its steps, and the most that all of a stream's add.
[[nodiscard]] std::uint64_t SubscribedGroupMetadata(const std::string& name, std::uint64_t ranks);
[[nodiscard]] std::uint64_t SubscribedGroupsMetadata(const Stream& stream);
// What a step that waits for a subscriber keeps for it.
[[nodiscard]] std::uint64_t AwaitedGroupMetadata();
// One entry of GroupSizes.
[[nodiscard]] std::uint64_t GroupSizeMetadata();
[[nodiscard]] std::uint64_t ArrayNamesMetadata(std::size_t names);
// For one group of one step.
[[nodiscard]] std::uint64_t AddedRanksMetadata(std::uint64_t before, std::uint64_t after);
// A layout's place in a tiling, without its lists.
[[nodiscard]] std::uint64_t TiledMetadata(const Boxes& boxes, const Tiling::Addition& addition,
                                          std::size_t axes);

// What one put from each participant adds, if they are of equal size and their layouts known.
[[nodiscard]] std::uint64_t FillingMetadata(const State& state, const StagedStep& staged);
// A box for each participant.
[[nodiscard]] std::uint64_t LeastLayoutsMetadata(const Declaration& declaration);
// The least that a stream's first step takes: a put, a box and a lease for each participant.
[[nodiscard]] std::uint64_t LeastMetadata(const State& state, const Declaration& declaration);

}  // namespace sluice::core
