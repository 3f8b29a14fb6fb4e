// A host's small gets, carried together while they queue. See journal/combined-gets.md.
//
// One that must wait for its turn leaves an order in the host's line for each lane, which is a few
// of the nodes. One whose turn comes takes the nearest orders of a lane, and fetches them with its
// own, so it asks few nodes for much each. Each caller has planned its own get, so after any
// trouble it simply fetches what it lacks, at the head of the queue.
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
  // For a get from so many puts, or nodes.
  [[nodiscard]] bool IsThin(std::uint64_t bytes, std::size_t sources) const;
  [[nodiscard]] std::uint32_t lanes() const;
  // It is joined when the first get waits.
  [[nodiscard]] Line& line();

  Context& context_;
  std::optional<Line> line_;
  // Names the lane that it carries first, and so the nodes that it usually connects to.
  std::optional<std::uint64_t> home_;
  int expecting_company_ = 0;  // For so many more gets.
};

}  // namespace sluice::transfer
