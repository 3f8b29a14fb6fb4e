// The name of the run that this process belongs to. core/steps/runs.h says what it is for.
#pragma once

#include <string>

#include "protocol/writer_commands.h"

namespace sluice::client {

// For a client's writers that are given no name.
[[nodiscard]] std::string DrawLoneName();

// `given`, or else the environment's, or else the client's `lone` one.
[[nodiscard]] core::RunName RunNameOf(const std::string& given, const std::string& lone);

}  // namespace sluice::client
