// Fragments on flash of steps that a salvaged ledger does not know, but that a returning disk may
// yet bring (core/membership/brought.h). They stay until then, or until their room is needed. So do
// those of a step that was only kept for observers, until the entry that freed it is on disk.
#pragma once

#include <optional>
#include <set>

#include "core/state.h"
#include "store/store.h"

namespace sluice::node {

class Unclaimed {
 public:
  Unclaimed(const core::State& state, store::Store& store) : state_(state), store_(store) {}

  // By a reboot. Nobody waits for the disks when a declaration frees a kept step.
  [[nodiscard]] bool FreeMayBeUndone(Generation generation) const;
  // For a generation that the ledger lacks. Whether it stays, and then only on flash.
  [[nodiscard]] bool Keep(Generation generation);
  // At each audit. Returns whether it has been full for too long to wait for other room.
  [[nodiscard]] bool NoteFlash(bool full, Instant now);
  // Those that stay no longer.
  [[nodiscard]] std::set<Generation> GiveUp(bool room_is_needed);

 private:
  [[nodiscard]] bool MayReturn(Generation generation) const;

  const core::State& state_;
  store::Store& store_;
  std::set<Generation> kept_;
  std::optional<Instant> full_since_;
};

}  // namespace sluice::node
