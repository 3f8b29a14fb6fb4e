// Which steps a ledger has, in a few bytes each. It goes ahead of a snapshot, since a returning
// node may need the memory of the others to receive that.
#pragma once

#include <vector>

#include "core/records/state.h"

namespace sluice::core {

// Nothing but entries lies between the two, so a step that the later one lacks has been ended.
[[nodiscard]] bool GoesOnFrom(const Overview& later, const Overview& earlier);

struct LiveSteps {
  // As in the ledger.
  FoundingId founding = 0;
  Era era = 0;
  LogIndex index = 0;
  std::vector<Reign> reigns;
  LogIndex disputed_since = 0;
  std::uint64_t lent_bytes = 0;
  Generation last_generation{};
  std::vector<Generation> generations;  // In ascending order.

  [[nodiscard]] static LiveSteps Of(const State& state);

  [[nodiscard]] bool Follow(const Overview& earlier) const;
  [[nodiscard]] bool HasEnded(Generation generation) const;
};

}  // namespace sluice::core
