// What parity can cover on few failure domains. `domains` counts those of dead nodes too.
#pragma once

#include <algorithm>

#include "base/striping.h"

namespace sluice {

// A majority of the ledger's voters must outlast the losses.
constexpr std::uint32_t LossesCoveredBy(const StripePolicy& policy, std::size_t domains) {
  return domains > 2 * policy.parity ? policy.parity : std::min(policy.parity, 1U);
}

// Where two parities cover only one loss, puts need no more live domains than with one. On two,
// each stripe of three copies doubles up in one, and repair moves that copy when a third is back.
constexpr bool DoublesUp(const StripePolicy& policy, std::size_t live, std::size_t domains) {
  return live == 2 && policy.parity == 2 && LossesCoveredBy(policy, domains) == 1;
}
constexpr bool MayHaveDoubledUp(const Striping& striping) {
  return striping.data == 1 && striping.parity == 2;
}

}  // namespace sluice
