// Fragments on flash that stay, though the ledger lacks their steps. Those of a loss that nobody
// has looked at stay until `sluice forget` (core::KeptFiles). Those of a step that was only kept
// for observers stay until the entry that freed it is on disk, or their room is needed.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/records/state.h"
#include "store/store.h"

namespace sluice::node {

class Unclaimed {
 public:
  Unclaimed(const core::State& state, store::Store& store, std::size_t fragments_a_turn)
      : state_(state), store_(store), fragments_a_turn_(fragments_a_turn) {}

  // By a reboot. Nobody waits for the disks when a declaration frees a kept step.
  [[nodiscard]] bool FreeMayBeUndone(Generation generation) const;
  // For a generation that the ledger lacks. Whether it stays, and then only on flash.
  [[nodiscard]] bool Keep(Generation generation);
  // Goes on taking those out of memory that were too large for one turn.
  void TakeTurn();
  [[nodiscard]] bool WantsAnotherTurn() const { return !leaving_memory_.empty(); }
  // At each audit. Returns whether it has been full for too long to wait for other room.
  [[nodiscard]] bool NoteFlash(bool full, Instant now);
  // Those that stay no longer.
  [[nodiscard]] std::set<Generation> GiveUp(bool room_is_needed);

 private:
  [[nodiscard]] bool IsOfALoss(Generation generation) const;
  void TakePartOutOfMemory(Generation generation);

  const core::State& state_;
  store::Store& store_;
  std::size_t fragments_a_turn_;
  std::set<Generation> kept_;
  std::map<Generation, store::WalkCursor> leaving_memory_;
  std::optional<Instant> full_since_;
};

}  // namespace sluice::node
