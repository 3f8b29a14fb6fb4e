// The spells in which a step's clocks have stood still.
#pragma once

#include <vector>

#include "base/basics.h"

namespace sluice::node {

class Standstill {
 public:
  [[nodiscard]] bool empty() const { return spells_.empty(); }
  // They stood for at least `held` between `from` and `to`. Many ranks may tell of the same wait.
  void Note(Duration from, Duration to, Duration held);
  // For how much of that time they ran.
  [[nodiscard]] Duration RanBetween(Duration from, Duration to) const;

 private:
  struct Spell {
    Duration from;
    Duration to;
  };

  std::vector<Spell> spells_;  // In order, and apart.
};

}  // namespace sluice::node
