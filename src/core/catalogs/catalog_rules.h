// How a backlog's catalogs leave the ledger, and come back.
//
// 1. The leader has a catalog cut into pages. Their holders write them, from their own replicas.
// 2. Once all have, the leader puts it away. The ledger keeps the edition and a summary.
// 3. A gateway or a keeper that needs it says that it wants it.
// 4. When the ledger has room, the holders send the pages through the log.
//
// So every other rule finds a catalog whole, or not at all. A holder deletes an edition's pages
// only when its end is on disk, since a salvage may go on from any entry after that one.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

void Apply(State& state, StagedStep& staged, const CutCatalog& cut);
void Apply(State& state, StagedStep& staged, const ReportPages& report);
void Apply(State& state, StagedStep& staged, const PutCatalogAway& command);
void Apply(State& state, StagedStep& staged, const WantCatalog& want);
void Apply(State& state, StagedStep& staged, const ReturnPage& returned);

// Lets wanted catalogs return while there is room for them, calls' before repairs'. There always is
// for one: see recall_room.h.
void RecallCatalogs(State& state);

// For a call that needs the catalog. If that is not here, it is wanted, and the call may retry.
[[nodiscard]] Status NeedCatalog(State& state, Generation generation);
// Of one that is not here: kDataLost if a page is gone, and otherwise kUnavailable.
[[nodiscard]] Error WhyNoCatalog(const State& state, const StagedStep& staged);
[[nodiscard]] bool CatalogIsLost(const State& state, const StagedStep& staged);
// Of one that is not here: whether the ledger alone shows that a fragment or a page may have to
// move.
[[nodiscard]] bool MayNeedMoves(const State& state, const StagedStep& staged);
// Whether the catalog is not here, and the node holds some of its pages.
[[nodiscard]] bool KeepsPagesOf(const State& state, const StagedStep& staged, NodeId node);

// The catalog is here, and has just changed.
void EndEdition(State& state, const StagedStep& staged);
// The step is being freed.
void ForgetCatalog(State& state, const StagedStep& staged);

}  // namespace sluice::core
