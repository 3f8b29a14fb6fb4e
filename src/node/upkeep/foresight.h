// Tells the store what readers will want from its flash: whatever is evicted of a step that they
// have opened, and of the steps that come next.
#pragma once

#include <set>

#include "node/self.h"
#include "node/steps.h"
#include "store/store.h"

namespace sluice::node {

class Foresight {
 public:
  Foresight(const Self& self, Steps steps, store::Store& store)
      : self_(self), steps_(steps), store_(store) {}

  // Whenever the buffer has changed.
  void Look(const core::Buffer& buffer);
  void Forget(Generation generation) { told_.erase(generation); }

 private:
  void Tell(const core::Buffer& buffer);

  const Self& self_;
  Steps steps_;
  store::Store& store_;
  std::set<Generation> told_;
};

}  // namespace sluice::node
