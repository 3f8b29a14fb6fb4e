// Tells when a node can stop waiting for a flash folder that it did not find at its start.
#pragma once

#include <optional>

#include "node/upkeep/keeper.h"

namespace sluice::node {

class MissingFlash {
 public:
  MissingFlash(const Self& self, const core::State& state, const store::Store& store,
               Proposer& proposer, const Keeper& keeper)
      : self_(self), state_(state), store_(store), proposer_(proposer), keeper_(keeper) {}

  // False once all that the folder can hold is on flash again, here or elsewhere, or is freed.
  [[nodiscard]] bool MayBeNeeded();
  // A step that is only kept for observers may never be freed, so it must hold no memory meanwhile.
  void GiveRoomBack();

 private:
  struct Newest {
    Generation generation{};
    std::uint64_t spill_order = 0;
  };

  // Whether a reboot would leave the folder with the only copy of some fragment.
  [[nodiscard]] bool AwaitsRewriting(const core::StagedStep& staged) const;

  const Self& self_;
  const core::State& state_;
  const store::Store& store_;
  Proposer& proposer_;
  const Keeper& keeper_;
  Pace reports_;
  std::optional<Newest> newest_;  // When the node joined. Later steps cannot be in the folder.
};

}  // namespace sluice::node
