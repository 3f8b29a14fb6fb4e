// What batch_rules.cpp needs of the rules for one put.
#pragma once

#include "core/rules/rules.h"
#include "core/steps/series.h"

namespace sluice::core {

// How a commit differs from one that came alone.
struct Batched {
  BatchedPart part;
  const Boxes* boxes = nullptr;  // Its layout, if that has been opened. A series' always has.
  // Set once it is known to add to the step. Whatever refuses a series then would refuse its puts.
  bool adds = false;
  SeriesFinder* finder = nullptr;  // The batch's.
};

// A series is accepted whole, or else nothing happens. `context.needs_body` is also set if the put
// would add something, but its batch has no placement that could still be recorded.
[[nodiscard]] Status Apply(StreamContext& context, Commit& commit, Batched* batched);

}  // namespace sluice::core
