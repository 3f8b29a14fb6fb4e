// Finds the fragments that this node is to rebuild, its own and others', and starts them in order.
#pragma once

#include <deque>
#include <map>

#include "node/upkeep/rebuilds.h"
#include "node/upkeep/stock.h"

namespace sluice::node {

class RepairPlanner {
 public:
  RepairPlanner(const Self& self, const core::State& state, const RoomAccount& room,
                WriteOffs& write_offs, Rebuilds& rebuilds)
      : self_(self),
        state_(state),
        steps_(state),
        room_(room),
        write_offs_(write_offs),
        rebuilds_(rebuilds) {}

  // The nodes have changed.
  void CheckPlacements(Generation generation) { plans_[generation].check_placements = true; }
  // Returns whether nothing is missing here, or misplaced anywhere.
  bool Review(const core::Buffer& buffer, const Stock& held, bool scanning);
  [[nodiscard]] std::size_t CountMisplaced(Generation generation) const;
  // Whether it looks for any fragment of its own.
  [[nodiscard]] bool Seeks() const;
  // After the reviews.
  void Queue();
  void StartRebuilds();
  void Forget(Generation generation) { plans_.erase(generation); }

 private:
  struct FragmentInStep {
    std::uint32_t put = 0;  // An index into its placements.
    std::uint32_t index = 0;
  };
  struct Plan {
    bool check_placements = false;  // The nodes have changed since `misplaced` was drawn up.
    bool seeks = false;             // What it lacks, or what was written off.
    bool from_flash = false;        // Some node has evicted its share.
    std::vector<FragmentInStep> misplaced;
    std::vector<NodeId> shedders;  // When that was drawn up.
    Instant moved_at;              // When their number last changed.
    std::deque<FragmentId> to_rebuild;
  };

  void PlanOwn(const core::Buffer& buffer, const Stock& held, Plan& plan);
  void PlanAdoptions(const core::Buffer& buffer, Plan& plan);
  void Add(const FragmentId& id, Plan& plan) const;
  [[nodiscard]] bool Adopts(const core::Buffer& buffer, const core::PlacementView& placement,
                            std::uint32_t fragment, std::uint64_t round) const;

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  const RoomAccount& room_;
  WriteOffs& write_offs_;
  Rebuilds& rebuilds_;

  std::map<Generation, Plan> plans_;
  std::vector<Generation> queue_;  // The next is at the back.
};

}  // namespace sluice::node
