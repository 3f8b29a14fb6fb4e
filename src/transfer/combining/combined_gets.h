// A host's small gets, carried together while they queue. See journal/combined-gets.md.
//
// One that must wait for its turn leaves an order in the host's line. One whose turn comes takes
// the orders that are nearest to its own, and fetches them all. Each caller has planned its own
// get, so after any trouble it simply goes alone, at the head of the queue.
#pragma once

#include "transfer/combining/line.h"
#include "transfer/stripes/context.h"

namespace sluice::transfer {

class CombinedGets {
 public:
  explicit CombinedGets(Context& context) : context_(context) {}

  // As DataPath::Get.
  [[nodiscard]] std::unique_ptr<Transfer> Start(GetJob job, DataPath::Done<void> done);

 private:
  class Get;

  // All sizes are multiples of this, so that they shrink with a cluster's fragments.
  [[nodiscard]] std::uint64_t unit() const { return HeavyBytes(context_.links.map().policy); }
  // It is joined when the first get waits.
  [[nodiscard]] Line& line();

  Context& context_;
  std::optional<Line> line_;
};

}  // namespace sluice::transfer
