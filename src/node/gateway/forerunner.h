// Lets a small step's parcels be stored while its declaration is still on its way through the log.
//
// Fragments are named by their step's generation, so this guesses it: the next to be dealt. The
// ledger refuses the commit if that was wrong, or the step got no room, and the put then takes the
// usual way. journal/hops.md has the argument.
#pragma once

#include <optional>

#include "node/gateway/courier.h"
#include "store/store.h"

namespace sluice::node {

class Forerunner {
 public:
  Forerunner(const Self& self, const core::State& state, Proposer& proposer,
             const store::Store& store)
      : self_(self), state_(state), proposer_(proposer), store_(store) {}

  // Nothing, unless the step is undeclared, like the last, and all but sure to get room at once.
  [[nodiscard]] std::optional<Destination> Guess(const wire::Begin& begin);
  // Guesses fail where several streams declare at once, and are then made more and more rarely.
  void NoteOutcome(bool committed);
  // Has fragments dropped that are stored here for a declaration that never came.
  void Tick();

 private:
  // The stream's last step, if `begin` is for a new one that is worth the guess.
  [[nodiscard]] const core::StagedStep* PrecedentFor(const core::Stream& stream,
                                                     const wire::Begin& begin) const;

  const Self& self_;
  const core::State& state_;
  Proposer& proposer_;
  const store::Store& store_;
  std::uint32_t pause_ = 0;  // In chances that are let pass after a failure.
  std::uint32_t pause_left_ = 0;
  Pace looks_;
  std::optional<Generation> held_at_last_look_;
};

}  // namespace sluice::node
