// Compares the history that a node's flash names with the ledger, and then keeps it up to date.
//
// One that goes on from the ledger's shows that the ledger was put back, whenever it appears. Any
// other is an old job's, whose files go at the next `sluice forget` at the latest.
#pragma once

#include <functional>
#include <optional>

#include "core/records/state.h"
#include "node/replication/proposer.h"
#include "node/upkeep/flash_history.h"

namespace sluice::node {

class FlashWitness {
 public:
  // Takes the history that is to replace all that were found.
  using Note = std::function<void(const FlashHistory&)>;

  FlashWitness(const core::State& state, Proposer& proposer) : state_(state), proposer_(proposer) {}

  void Recall(FlashPast past, Note note);
  // At each audit. Returns false until the ledger has heard what the flash shows. Nothing may be
  // dropped before that.
  [[nodiscard]] bool Testify();
  // Whether files of generations that the ledger has yet to deal are to go.
  [[nodiscard]] bool LeftoversAreForgotten() const;

 private:
  [[nodiscard]] std::optional<core::Attest> CaseAgainstLedger(const FlashHistory& history) const;
  void NoteHistory();

  const core::State& state_;
  Proposer& proposer_;
  FlashPast past_;  // A history leaves once the ledger has heard it.
  Note note_;
  bool attesting_ = false;
  bool has_testified_ = false;
  std::optional<LogIndex> leftovers_seen_at_;
  std::optional<Era> era_;
  LogIndex next_note_at_ = 0;  // Once this entry is on disk.
};

}  // namespace sluice::node
