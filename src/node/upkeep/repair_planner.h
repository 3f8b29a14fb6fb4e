// Finds the fragments that this node is to rebuild, its own and others', and starts them in order.
//
// It keeps no list of them. A cursor sweeps each step's stripes, and moves only while another
// rebuild may start and the turn has time left. A step is swept until a sweep finds nothing.
#pragma once

#include <functional>
#include <map>

#include "node/upkeep/rebuilds.h"

namespace sluice::node {

class RepairPlanner {
 public:
  // From an audit of the step.
  struct Findings {
    bool lacking = false;
    bool scanning = false;
    bool flash_hung = false;
  };
  // How far this node has come with its own fragments of a step.
  enum class Own : std::uint8_t { kNotSought, kInFirstSweep, kSomeMissing, kAllHeld };

  // `on_swept` is told of a step that its keeper should look at again.
  RepairPlanner(const Self& self, const core::State& state, const store::Store& store,
                const Helpers& helpers, WriteOffs& write_offs, Rebuilds& rebuilds,
                std::function<void(Generation)> on_swept)
      : self_(self),
        state_(state),
        steps_(state),
        store_(store),
        helpers_(helpers),
        write_offs_(write_offs),
        rebuilds_(rebuilds),
        on_swept_(std::move(on_swept)) {}

  // The nodes have changed.
  void StartOver(const core::StagedStep& staged);
  // Some of its fragments may be misplaced.
  void ExpectMoves(const core::StagedStep& staged);
  void Review(const core::StagedStep& staged, const Findings& findings);
  void Forget(Generation generation) { plans_.erase(generation); }

  // After the reviews of each audit. It lines up the steps that are due, and gives them a turn.
  void BeginTurn();
  // Uses what is left of that turn.
  void StartRebuilds();
  [[nodiscard]] bool WantsAnotherTurn() const { return left_ == 0 && !queue_.empty(); }

  // Whether nothing is missing here, or misplaced anywhere.
  [[nodiscard]] bool Idle() const { return plans_.empty(); }
  // All that is left is to move fragments out of crowded racks, which no host's loss could cost.
  [[nodiscard]] bool IdleButForRacks() const;
  [[nodiscard]] bool Idle(Generation generation) const { return !plans_.contains(generation); }
  [[nodiscard]] bool SeeksOwn() const;
  [[nodiscard]] Own OwnOf(Generation generation) const;
  // What this node could adopt if it had the room, and no other has room for.
  [[nodiscard]] std::uint64_t HomelessBytes() const;

 private:
  struct Sweep {
    // What it looks for, and the step as it began.
    bool for_own = false;
    bool for_moves = false;
    // Each node begins at another put, or all would read from the same few nodes at once.
    std::size_t first_put = 0;
    LogIndex proofs_from = 0;
    std::uint64_t share_bytes = 0;

    std::size_t puts_done = 0;
    std::uint64_t stripes_done = 0;  // Of the next put.

    std::size_t cost = 0;  // In fragments of UpkeepLimits.
    std::uint64_t held_bytes = 0;
    std::uint64_t homeless_bytes = 0;
    bool any_missing = false;
    bool any_unproven = false;  // Missing, and not proven lost.
    bool any_misplaced = false;
    bool any_pressing = false;  // Of those, one that does more than crowd a rack.
  };
  // If nothing moves for a while, other adopters are drawn.
  struct Round {
    std::uint64_t number = 0;
    std::optional<Instant> began_at;
    LogIndex moved_at = 0;  // The step's, as the last sweep began.
  };
  struct LastSweep {
    Instant ended_at{};
    std::size_t cost = 0;
    std::uint64_t held_bytes = 0;
    std::uint64_t homeless_bytes = 0;
    int in_vain = 0;  // So many in a row have seen nothing rebuilt or moved.
    bool only_for_racks = false;
  };
  struct Plan {
    Own own = Own::kNotSought;
    bool may_move = false;
    bool from_flash = false;  // Some node has evicted its share.
    bool awaits_scan = false;
    Round round;
    std::optional<Sweep> sweep;
    LastSweep last;
  };

  Plan& PlanFor(const core::StagedStep& staged);
  [[nodiscard]] bool IsDue(const core::StagedStep& staged, const Plan& plan) const;
  // Then it waits for the steps that a host's loss could cost.
  [[nodiscard]] bool OnlyCrowdsRacks(const core::StagedStep& staged, const Plan& plan) const;
  // Then it takes the oldest step first, since they take the newest.
  [[nodiscard]] bool MeetsAdopters(const core::StagedStep& staged, const Plan& plan) const;
  [[nodiscard]] bool MayGoOn() const { return left_ > 0 && rebuilds_.MayStartMore(); }
  void Spend(std::size_t cost, Sweep& sweep);

  void Begin(const core::StagedStep& staged, Plan& plan);
  // Returns whether the step is done with for this turn.
  bool Advance(const core::StagedStep& staged, Plan& plan);
  // These three return false if the cursor is to stay, for lack of room or of a free rebuild.
  bool Visit(const core::StagedStep& staged, const core::PlacementView& placement,
             std::uint64_t stripe, Plan& plan);
  bool VisitOwn(const core::StagedStep& staged, const core::PlacementView& placement,
                std::uint32_t index, Sweep& sweep);
  bool Start(const core::StagedStep& staged, const core::PlacementView& placement,
             std::uint32_t index, Sweep& sweep);
  void End(const core::StagedStep& staged, Plan& plan);
  // For a fragment that this node can take. kNoNode if none has the room.
  [[nodiscard]] NodeId AdopterOf(const core::StagedStep& staged,
                                 const core::PlacementView& placement, std::uint32_t fragment,
                                 std::uint64_t round) const;

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  const store::Store& store_;
  const Helpers& helpers_;
  WriteOffs& write_offs_;
  Rebuilds& rebuilds_;
  std::function<void(Generation)> on_swept_;

  std::map<Generation, Plan> plans_;
  std::vector<Generation> queue_;  // The next is at the back.
  std::size_t left_ = 0;           // Of this turn.
  bool flash_hung_ = false;
};

}  // namespace sluice::node
