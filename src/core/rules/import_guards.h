// A stream that has a past in this cluster cannot take an export's record as its own. An import
// into it is refused where that would break what either cluster has promised a group.
#pragma once

#include "core/rules/rules.h"

namespace sluice::core {

// `record` is the import's. Fails with kConflict, and says what to do.
[[nodiscard]] Status CheckPromisesKept(const StreamContext& context, const ImportStream& import,
                                       const Stream& record);

}  // namespace sluice::core
