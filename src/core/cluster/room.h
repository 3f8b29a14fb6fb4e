// How much the cluster can hold, and how much a step needs. All in StoredBytes.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

struct Room {
  // Leaves enough to lose any one failure domain or rack, rebuild what it held, and still fill
  // every admitted step.
  std::int64_t safe = 0;
  // Leaves nothing over. Only steps that readers cannot do without may count on this.
  std::int64_t all = 0;
  // Leaves as much as `safe`, though small hosts may keep repair from using it. Otherwise one such
  // host would hold every stream to a single step.
  std::int64_t for_windows = 0;
  // The part of `all` that stripes of full width can use.
  std::int64_t wide = 0;
};

// The cluster's own, with narrower stripes if hosts are so uneven that those hold more data after a
// loss. It changes only with the map.
[[nodiscard]] StripePolicy PolicyInUse(const Overview& state);

// What repair is about to bring over from nodes that are down or leaving.
[[nodiscard]] std::int64_t BytesToBringOver(const State& state);
// What a node's memory could take of a leaving one's, if it spilled all that its flash has room
// for.
[[nodiscard]] std::uint64_t RoomToTakeOver(const Overview& state, const Node& node);
// How much of what leaving nodes have in memory would find no such room on the nodes that stay.
[[nodiscard]] std::int64_t LackingToBringOver(const State& state);
// What is neither in use nor reserved, on the nodes that take puts now.
[[nodiscard]] Room FreeRoom(const State& state);
// What is not in use if puts avoid the domain that has most of it, where stripes can.
[[nodiscard]] std::int64_t RoomAroundAHost(const State& state);
// The room of the same cluster when it is empty and all its nodes are up.
[[nodiscard]] Room EmptyRoom(const State& state);
// The same without the nodes that are down.
[[nodiscard]] Room EmptyLiveRoom(const State& state);
// Whether enough domains have free memory for a put's first stripe, counting those that are down.
[[nodiscard]] bool HasRoomForStripe(const State& state, std::uint64_t put_bytes);
[[nodiscard]] inline std::int64_t TotalRoom(const State& state) { return EmptyRoom(state).safe; }

// As many puts as it declares, or one for each participant.
[[nodiscard]] Load LoadOf(const Declaration& declaration);
// With its tables of index lists.
[[nodiscard]] Load LoadOf(const StagedStep& staged);
// The worst case for a step: stripes one fragment narrower than usual, small puts mirrored, headers
// and checksums.
[[nodiscard]] std::int64_t ReservationFor(const StripePolicy& policy, std::size_t domains,
                                          const Load& load);
[[nodiscard]] std::int64_t ReservationFor(const State& state, const Load& load);
[[nodiscard]] std::int64_t ReservationFor(const State& state, std::uint64_t expected_bytes,
                                          std::uint32_t participants);
[[nodiscard]] std::int64_t ReservationFor(const State& state, const StagedStep& staged);
// The same in stripes of full width.
[[nodiscard]] std::int64_t LeastRoomFor(const StripePolicy& policy, std::size_t domains,
                                        const Load& load);

// The admitted steps need more than is free.
[[nodiscard]] inline bool Overpromised(const State& state) {
  return state.promised_bytes > 0 && FreeRoom(state).all < 0;
}
// Free memory is so uneven that the admitted steps fit only in narrow stripes, and those may not
// fit beside what a large put has stored before it learns that.
[[nodiscard]] bool PutsAreCramped(const State& state);
// How much each node may be taking over from others at once, and leave what is promised to steps.
[[nodiscard]] std::uint64_t RoomToAdopt(const State& state);
// The fullest domains may limit the room, and no domain gets more than one copy of what is
// promised. So a node may take over all that it has free beyond that. 0 if puts double up.
[[nodiscard]] std::uint64_t RoomBeyondPromises(const State& state, NodeId node);
// What a node has free beyond its part of `kept`, and of what repair will bring into memory.
[[nodiscard]] std::uint64_t RoomBeside(const State& state, NodeId node, std::uint64_t kept);
// Fragments are waiting to be moved or rebuilt, and some node may be unable to take its part.
[[nodiscard]] bool RepairIsCramped(const State& state);
// A tenth is left for uneven placement, and for files that are partly dead.
[[nodiscard]] inline std::uint64_t UsableFlash(const Node& node) {
  return node.info.flash_bytes / 10 * 9;
}
[[nodiscard]] inline bool HasFlashFor(const Node& node, std::uint64_t bytes) {
  return node.flash_bytes_due.value + bytes <= UsableFlash(node);
}

// What stripes of the usual width cannot reach, because some racks are larger than the rest.
[[nodiscard]] std::uint64_t RoomThatRacksLeave(const State& state);

// Failure domains, as base/spread.h counts them, with a node that takes puts,
[[nodiscard]] std::size_t LiveDomains(const State& state);
// and with one that will, once all are up.
[[nodiscard]] std::size_t StayingDomains(const State& state);

}  // namespace sluice::core
