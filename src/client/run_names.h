// The name of the run that this process belongs to. core/steps/runs.h says what it is for.
#pragma once

#include <string>

#include "protocol/writer_commands.h"

namespace sluice::client {

// `given`, or $SLUICE_RUN, or else that of the innermost launch that started this process.
[[nodiscard]] core::RunName RunNameOfProcess(const std::string& given);
// The same with its batch job in place of the launch, since a script may make many of those.
[[nodiscard]] std::string RunNameOfScript(const std::string& given);

}  // namespace sluice::client
