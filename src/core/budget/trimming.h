// Keeps the streams' histories (streams/history.h) from filling the ledger.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// After each entry. Nothing else can take a history's memory back, so this cuts the longest lists
// down when the histories are what fills the ledger.
void TrimHistories(State& state);

}  // namespace sluice::core
