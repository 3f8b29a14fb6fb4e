// What a writer's Open does to the steps that its stream already has.
#pragma once

#include <string>

#include "ranks.h"
#include "settings.h"
#include "sluice/client.h"

namespace sluice::adios {

// Where a writer goes on.
struct Run {
  std::uint32_t attempt = 0;
  Step step = 0;
  bool torn = false;  // Some ranks may have put that step, and others not.
};

// Collective. Only a program's first Open of a stream may discard steps, and only with FirstStep.
[[nodiscard]] Run BeginRun(const std::string& stream, bool appends, const Ranks& ranks,
                           const Settings& settings);
// For this process's later Opens of the stream.
void RememberRun(const std::string& stream, const Settings& settings, Run run);

}  // namespace sluice::adios
