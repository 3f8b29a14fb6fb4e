// Gives an integer or bool array a mark once some of it is missing.
//
// Readers turn an array that has a fill value into floats, so it gets none while it is whole. By
// the time that it needs one, its rows are written and cannot be widened. The mark is therefore a
// number of its own type that none of them holds. See journal/marks-for-integers.md.
#pragma once

#include "archive/series/catalog.h"
#include "archive/series/source_step.h"
#include "archive/series/step_log.h"

namespace sluice::archive {

// For steps that the catalog has taken in, and that follow the log's. True if it has changed the
// catalog. Fails with kConflict if an array leaves no number free, and with kDenied if one needs a
// mark that readers cannot mask without rounding its values, unless `may_hide_marks`. The marks
// that the model has declared for such an array are hidden in any case, as in an export.
[[nodiscard]] Result<bool> MarkMissingIntegers(const std::filesystem::path& archive,
                                               const StepLog& log, std::deque<SourceStep>& steps,
                                               const Client& client, bool may_hide_marks,
                                               Catalog& catalog);
// The same, before a row is masked.
[[nodiscard]] Result<bool> MarkMaskedIntegers(const std::filesystem::path& archive,
                                              const StepLog& log, bool may_hide_marks,
                                              Catalog& catalog);

}  // namespace sluice::archive
