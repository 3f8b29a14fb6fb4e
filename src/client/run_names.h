// The name of the run that this process belongs to. core/steps/runs.h says what it is for.
#pragma once

#include <string>

#include "protocol/writer_commands.h"

namespace sluice::client {

// `given`, or else $SLUICE_RUN. It may be empty.
[[nodiscard]] std::string GivenRunName(const std::string& given);
// The same, or else that of the innermost launch that started this process.
[[nodiscard]] core::RunName RunNameOfProcess(const std::string& given);

}  // namespace sluice::client
