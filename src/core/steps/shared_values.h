// Arrays that many ranks put alike. The first put to have one gives its value, and others must
// agree.
#pragma once

#include "core/records/staged_step.h"

namespace sluice::core {

// Whether the commit has a value that the step lacks. An error if the two disagree.
[[nodiscard]] Result<bool> AddsSharedValues(const StagedStep& staged, const Commit& commit);

}  // namespace sluice::core
