// The rebuilds that are under way: whether another may start, and what follows when one ends.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "node/upkeep/helpers.h"
#include "node/upkeep/mover.h"
#include "node/upkeep/repairer.h"
#include "node/upkeep/room_account.h"
#include "node/upkeep/write_offs.h"

namespace sluice::node {

class Rebuilds {
 public:
  using OnEnded = std::function<void(Generation, bool rebuilt)>;

  Rebuilds(const Self& self, const core::State& state, Repairer& repairer, const RoomAccount& room,
           Mover& mover, WriteOffs& write_offs, Helpers& helpers, OnEnded on_ended)
      : self_(self),
        state_(state),
        steps_(state),
        repairer_(repairer),
        room_(room),
        mover_(mover),
        write_offs_(write_offs),
        helpers_(helpers),
        on_ended_(std::move(on_ended)) {}

  [[nodiscard]] bool MayStartMore() const;
  [[nodiscard]] bool UnderWay(const FragmentId& id) const { return under_way_.contains(id); }
  // Also if it is being adopted, or has failed a moment ago.
  [[nodiscard]] bool InHand(const FragmentId& id) const;
  // One has succeeded a moment ago.
  [[nodiscard]] bool AreGettingOn() const;
  // False if there is no room for the fragment.
  bool Start(const core::StagedStep& staged, const core::PlacementView& placement,
             std::uint32_t index);
  // At each audit.
  void AllowRetries();
  void Forget(Generation generation);

 private:
  [[nodiscard]] bool HasRoom(const core::StagedStep& staged, NodeId holder,
                             std::uint64_t bytes) const;
  void End(const FragmentId& id, LogIndex as_of, const Status& rebuilt);

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  Repairer& repairer_;
  const RoomAccount& room_;
  Mover& mover_;
  WriteOffs& write_offs_;
  Helpers& helpers_;
  OnEnded on_ended_;

  std::set<FragmentId> under_way_;
  std::uint64_t bytes_ = 0;  // The room that they will take.
  std::map<FragmentId, Instant> retry_at_;
  std::optional<Instant> rebuilt_at_;
};

}  // namespace sluice::node
