// Compares a step with the archive's catalog, before anything of it is written.
#pragma once

#include "archive/series/catalog.h"
#include "archive/series/source_step.h"
#include "archive/series/step_log.h"

namespace sluice::archive {

// Adds the step's new arrays to the catalog, and their values to `new_coordinates` if they are
// such. Gives what the log must note of its arrays and attributes. Fails with kConflict if an array
// cannot be stored with its earlier steps. `before` is the last of those, if any.
[[nodiscard]] Result<StepLog::Addition> TakeIn(SourceStep& step, const LoggedStep* before,
                                               const Client& client, Catalog& catalog);

// Those of a step that the store may show.
[[nodiscard]] std::vector<Attribute> ShownAttributes(const Declaration& step);

}  // namespace sluice::archive
