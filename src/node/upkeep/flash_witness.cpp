#include "node/upkeep/flash_witness.h"

#include <ranges>

#include "core/recovery/lineage.h"

namespace sluice::node {

void FlashWitness::Recall(FlashPast past, Note note) {
  past_ = std::move(past);
  note_ = std::move(note);
}

bool FlashWitness::Testify() {
  while (!attesting_ && !past_.histories.empty()) {
    const std::optional<core::Attest> attest = CaseAgainstLedger(past_.histories.back());
    if (!attest) {
      past_.histories.pop_back();
      continue;
    }
    attesting_ = true;
    proposer_.Propose(*attest, [this](const core::Outcome& outcome) {
      attesting_ = false;
      if (!outcome.error) past_.histories.pop_back();
    });
  }
  if (attesting_) return false;
  if (!std::exchange(has_testified_, true) && past_.newest > state_.last_generation)
    leftovers_seen_at_ = state_.index;
  NoteHistory();
  return true;
}

bool FlashWitness::LeftoversAreForgotten() const {
  return leftovers_seen_at_ && state_.dormant.forgotten_at > *leftovers_seen_at_ &&
         past_.newest > state_.last_generation;
}

std::optional<core::Attest> FlashWitness::CaseAgainstLedger(const FlashHistory& history) const {
  if (history.foundings.contains(state_.founding()) && !core::HasPassed(state_, history.reached)) {
    return core::Attest{history.reached, /*by_node=*/true, past_.newest};
  }
  // An earlier release's files have only their generations to go by. Those may be an old job's, so
  // they count only until the first step after a salvage.
  const bool just_salvaged =
      state_.era_began_at != 0 && state_.last_generation <= Generation{state_.era_began_at};
  if (history.foundings.empty() && just_salvaged && past_.newest > state_.last_generation &&
      state_.other_foundings.empty()) {
    return core::Attest{core::LandmarkOf(state_), /*by_node=*/true, past_.newest};
  }
  return std::nullopt;
}

// An era's first note waits for an entry that this node has seen in a reign. A reboot can then take
// back neither that reign, nor what the ledger made of the histories that the note replaces.
void FlashWitness::NoteHistory() {
  if (!note_ || core::LandmarkOf(state_).index == 0) return;
  if (std::exchange(era_, state_.era) != state_.era) next_note_at_ = state_.index;
  if (state_.on_disk < next_note_at_) return;
  next_note_at_ = state_.on_disk + 1;
  FlashHistory history{{state_.founding()}, core::LandmarkOnDisk(state_)};
  for (const FoundingId earlier : std::views::keys(state_.given_up)) {
    history.foundings.insert(earlier);
  }
  if (history.reached.index != 0) note_(history);
}

}  // namespace sluice::node
