// What a flash folder says of the ledger under which it was used.
#pragma once

#include <set>
#include <vector>

#include "protocol/history_commands.h"

namespace sluice::node {

struct FlashHistory {
  // That ledger's, and those that it had gone on from. Releases up to 0.5.0 named none.
  std::set<FoundingId> foundings{};
  core::Landmark reached{};  // On disk, so every sound salvage has it.
};

// What a node finds on its flash at its start.
struct FlashPast {
  std::vector<FlashHistory> histories{};  // Several if folders were joined.
  Generation newest{};                    // Of any spill file.
};

}  // namespace sluice::node
