// Shares out this node's rebuilding when it lacks much, as after it has returned empty.
//
// A rebuild reads a whole stripe. So it asks a node of the stripe for the finished fragment, which
// fills its own link with nothing else. A large cluster can rebuild faster than that one link, so
// there the others also adopt what this node has not come to, if they have room to spare.
#pragma once

#include <map>
#include <optional>

#include "base/striped_fragment.h"
#include "node/self.h"
#include "node/steps.h"

namespace sluice::node {

class Helpers {
 public:
  Helpers(const Self& self, const core::State& state) : self_(self), state_(state), steps_(state) {}

  // At each audit.
  void NoteLack(std::uint64_t bytes);
  [[nodiscard]] bool MayComeToAdopt() const {
    return need_ != Need::kNone && state_.NodeCount() >= self_.upkeep.nodes_for_adoption;
  }
  [[nodiscard]] bool ShouldAdopt() const { return need_ == Need::kAdopting; }

  // For a fragment of this node's. kNoNode if it is to do without.
  [[nodiscard]] NodeId Engage(const StripedFragment& fragment);
  void Release(NodeId helper, bool rebuilt);

 private:
  enum class Need : std::uint8_t { kNone, kRebuilding, kAdopting };

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  Need need_ = Need::kNone;
  std::optional<Instant> helped_at_;
  std::map<NodeId, std::size_t> asked_;  // And not yet answered.
  std::size_t turns_ = 0;
};

}  // namespace sluice::node
