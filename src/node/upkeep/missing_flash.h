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

  // False once all that the folder can hold has been rebuilt or freed.
  [[nodiscard]] bool MayBeNeeded();
  // A step that is only kept for observers may never be freed, so it must hold no memory meanwhile.
  void GiveRoomBack();

 private:
  const Self& self_;
  const core::State& state_;
  const store::Store& store_;
  Proposer& proposer_;
  const Keeper& keeper_;
  Pace reports_;
  std::optional<Generation> newest_;  // When the node joined. Later steps cannot be in the folder.
};

}  // namespace sluice::node
