// Finds out what was put of each array of a step.
#pragma once

#include "archive/records.h"
#include "client/archive_calls.h"

namespace sluice::archive {

// Sets the manifest's coverages.
[[nodiscard]] Status SurveyArrays(const OpenStep& step, Timeout patience, Manifest& manifest);

}  // namespace sluice::archive
