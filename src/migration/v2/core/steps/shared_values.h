// Arrays that many ranks put alike. The first put to have one gives its value, and others must
// agree.
#pragma once

#include "migration/v2/core/steps/buffer.h"

namespace sluice::migration::v2 {

// Whether the commit has a value that the buffer lacks. An error if the two disagree.
[[nodiscard]] Result<bool> AddsSharedValues(const Buffer& buffer, const Commit& commit);

}  // namespace sluice::migration::v2
