// Keeps a node from calling a fragment absent that may be in memory which is only out of its sight.
#pragma once

#include <optional>

#include "node/upkeep/keeper.h"

namespace sluice::node {

class MissingMemory {
 public:
  static constexpr const char* kTrouble =
      "its memory folder is on another file system than before, and it has yet to rebuild what "
      "that held. If steps cannot be read, start it with its earlier /dev/shm or --memory-dir. If "
      "that is gone for good, run `sluice recover`";

  // Once the node has read its own copy of the ledger, and before it serves.
  MissingMemory(const Self& self, const core::State& state, store::Store& store,
                const Keeper& keeper);

  void Receive(const wire::Consent& consent);
  // False once all that it can hold is rebuilt, freed or given up.
  [[nodiscard]] bool MayBeNeeded();

 private:
  [[nodiscard]] bool IsGivenUp() const;

  const Self& self_;
  const core::State& state_;
  store::Store& store_;
  const Keeper& keeper_;
  const Era era_;  // 0 if it had no copy.
  const Instant since_;
  bool consented_ = false;
  std::optional<Generation> newest_;  // When the node joined. Later steps cannot be in it.
};

}  // namespace sluice::node
