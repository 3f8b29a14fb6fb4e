// The memory that a catalog needs when it comes back to the ledger.
//
// Only reading frees anything, so a catalog must be able to return however full memory is by then.
// The nodes therefore keep what the largest one that is away would have to borrow: the recall loan.
// It is no part of the ledger's budget until a catalog returns, and catalogs take turns in it.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// A larger ledger would lengthen the nodes' timeouts.
inline constexpr std::uint64_t kMostRecalledForRepair = 64 * kMiB;

// Before admission, so that no step gets what a catalog has just left or been freed from.
void KeepRecallLoan(State& state);

// Whether the catalog may return now. If not, it may once the others that have returned are gone.
[[nodiscard]] bool MakeRoomToRecall(State& state, const StagedStep& staged, CatalogUse use);
// Whether the ledger has room for the catalogs that have returned for `use`, once it has borrowed.
[[nodiscard]] bool MakeRoomToStay(State& state, CatalogUse use);

}  // namespace sluice::core
