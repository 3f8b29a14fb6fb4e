// What a node's upkeep and surveys may ask the ledger about the steps that it holds.
#pragma once

#include <ranges>
#include <vector>

#include "core/records/state.h"
#include "node/absences.h"

namespace sluice::node {

// Its answers last until the ledger next changes.
class Steps {
 public:
  explicit Steps(const core::State& state) : state_(state) {}

  [[nodiscard]] auto Generations() const { return std::views::keys(state_.steps); }
  // Null if the step has been freed, or this replica has yet to hear of it.
  [[nodiscard]] const core::StagedStep* Find(Generation generation) const {
    return state_.FindStep(generation);
  }
  [[nodiscard]] bool HeardOf(Generation generation) const {
    return generation <= state_.last_generation;
  }
  // The next of its stream, if there is one.
  [[nodiscard]] const core::StagedStep* After(const core::StagedStep& staged) const;
  // These three are about a step whose catalog is not here. The first gives the sum of the
  // FragmentMarks of what is placed on the node.
  [[nodiscard]] std::uint64_t MarksOn(const core::StagedStep& staged, NodeId node) const;
  [[nodiscard]] bool MayNeedMoves(const core::StagedStep& staged) const;
  [[nodiscard]] bool CatalogIsLost(const core::StagedStep& staged) const;
  // Whether a step or a repair waits for memory.
  [[nodiscard]] bool RoomIsWanted() const;
  // Whether something waits that a larger loan to the ledger might let go on.
  [[nodiscard]] bool LoanIsWanted() const;
  // How much this node may be taking over at once, if that is `bytes` of another's share, and its
  // store has `used_bytes` in memory.
  [[nodiscard]] std::uint64_t RoomToAdopt(NodeId self, const core::Share& share,
                                          std::uint64_t bytes, std::uint64_t used_bytes) const;
  [[nodiscard]] std::uint64_t UnpromisedRoomOfANode() const;
  // Whether they could take over all that it has in memory, and have as much again for new steps.
  [[nodiscard]] bool OthersCanSpareRoomFor(NodeId node) const;

  // All that the ledger alone knows.
  [[nodiscard]] ClusterStatus Describe() const;
  [[nodiscard]] std::size_t LinesOfStatus() const {
    return state_.steps.size() + state_.streams.size();
  }
  // `status` is from Describe.
  [[nodiscard]] Absences NoteAbsences(ClusterStatus& status, std::vector<bool> present) const {
    return {state_, status, std::move(present)};
  }

 private:
  // They are asked for each fragment under repair, and may walk all streams.
  struct Rooms {
    std::optional<std::pair<LogIndex, std::uint64_t>> at{};
    std::uint64_t for_any = 0;
    std::optional<std::uint64_t> for_evicted{};
  };

  const core::State& state_;
  mutable Rooms rooms_;
};

}  // namespace sluice::node
