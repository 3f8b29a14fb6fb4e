// A node's word that it left no step of a founding to wait for when it last stopped.
#pragma once

#include "base/era.h"

namespace sluice::wire {

struct FoundingEnd {
  FoundingId founding = 0;       // 0 if it cannot say that.
  bool discarded_steps = false;  // Otherwise all had been released.
};

}  // namespace sluice::wire
