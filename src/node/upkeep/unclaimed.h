// Fragments on flash that stay, though the ledger lacks their steps. Those of a loss stay until
// `sluice forget` (core::KeptFiles). Any others stay until the entry that ended their step is on
// disk, since a reboot would bring the step back. Puts that need their room wait.
#pragma once

#include <map>
#include <set>

#include "core/records/state.h"
#include "store/store.h"

namespace sluice::node {

class Unclaimed {
 public:
  Unclaimed(const core::State& state, store::Store& store, std::size_t fragments_a_turn)
      : state_(state), store_(store), fragments_a_turn_(fragments_a_turn) {}

  // These two say whether a generation stays, and then only on flash. The ledger has just ended it,
  [[nodiscard]] bool KeepEnded(Generation generation);
  // or is found to lack it.
  [[nodiscard]] bool KeepFound(Generation generation);
  // All at once, for any generation that the ledger has ended.
  void TakeOutOfMemory(Generation generation);
  // Goes on taking those out of memory that were too large for one turn.
  void TakeTurn();
  [[nodiscard]] bool WantsAnotherTurn() const { return !leaving_memory_.empty(); }
  // Those that stay no longer.
  [[nodiscard]] std::set<Generation> GiveUp();

 private:
  struct Stay {
    LogIndex until = 0;  // The step's end, if that was due on disk, is no later than this entry.
    bool was_ended = false;  // So it is of no loss.
  };

  [[nodiscard]] bool Keep(Generation generation, Stay stay);
  [[nodiscard]] bool EndMayBeUndone(const Stay& stay) const;
  [[nodiscard]] bool IsOfALoss(Generation generation, const Stay& stay) const;
  void TakePartOutOfMemory(Generation generation);

  const core::State& state_;
  store::Store& store_;
  std::size_t fragments_a_turn_;
  std::map<Generation, Stay> kept_;
  std::map<Generation, store::WalkCursor> leaving_memory_;
};

}  // namespace sluice::node
