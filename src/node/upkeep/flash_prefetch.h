// Tells the store what readers will want from its flash: whatever is evicted of a step that they
// have opened, and of the steps that come next.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "node/self.h"
#include "node/steps.h"
#include "store/store.h"

namespace sluice::node {

class FlashPrefetch {
 public:
  FlashPrefetch(const Self& self, Steps steps, store::Store& store)
      : self_(self), steps_(steps), store_(store) {}

  // Whenever the step has changed.
  void Look(const core::StagedStep& staged);
  // Goes on with the steps that were too large for one turn.
  void TakeTurn();
  [[nodiscard]] bool WantsAnotherTurn() const { return !searches_.empty(); }
  void Forget(Generation generation);

 private:
  // For this node's data fragments.
  struct Search {
    std::size_t put = 0;
    std::uint32_t index = 0;
    std::vector<FragmentId> found;
  };

  void Tell(const core::StagedStep& staged);
  // Returns whether it has come to the end, and has told the store.
  bool Advance(const core::StagedStep& staged, Search& search);

  const Self& self_;
  Steps steps_;
  store::Store& store_;
  std::set<Generation> told_;  // Or about to be.
  std::map<Generation, Search> searches_;
};

}  // namespace sluice::node
