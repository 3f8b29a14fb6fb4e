// The name of the run that this process belongs to. core/steps/runs.h says what it is for.
#pragma once

#include <string>

#include "protocol/writer_commands.h"

namespace sluice::client {

// `given`, or else the environment's, or else one that only this process has.
[[nodiscard]] core::RunName RunNameOfProcess(const std::string& given);

}  // namespace sluice::client
