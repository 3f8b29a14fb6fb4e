// Makes room on a full node for fragments that repair can put nowhere else.
//
// A fragment may go only where its stripe has nothing yet. So the nodes that could take the last
// ones may be full while others have room. Such a node sheds shares of other steps to those.
#pragma once

#include <optional>
#include <set>

#include "node/self.h"
#include "node/steps.h"

namespace sluice::node {

class WayMaker {
 public:
  WayMaker(const Self& self, const core::State& state)
      : self_(self), state_(state), steps_(state) {}

  // At each audit, with what this node could adopt if it had the room, and no other can. Returns
  // the steps for which GivesUp has changed.
  [[nodiscard]] std::set<Generation> Tend(std::uint64_t homeless_bytes);
  [[nodiscard]] bool GivesUp(Generation generation) const { return chosen_.contains(generation); }

 private:
  void Choose(std::uint64_t bytes);
  [[nodiscard]] std::uint64_t HeldOfChosen() const;

  const Self& self_;
  const core::State& state_;
  Steps steps_;

  std::set<Generation> chosen_;
  std::uint64_t held_bytes_ = 0;  // Of those, at the last look,
  std::uint64_t kept_bytes_ = 0;  // and when enough has moved.
  // Since when fragments have been homeless, or none of the chosen has moved.
  std::optional<Instant> waiting_since_;
};

}  // namespace sluice::node
