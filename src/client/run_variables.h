// How a run's name travels from `sluice run` to its ranks.
#pragma once

#include <array>
#include <cstdlib>
#include <string>

namespace sluice::client {

// `sluice run` sets them all, and the first is the one that users set. Open MPI takes only OMPI_*
// to other hosts, and `srun --export=NONE` only SLURM_*. See journal/sluice-run.md.
inline constexpr std::array kRunVariables{"SLUICE_RUN", "OMPI_SLUICE_RUN", "SLURM_SLUICE_RUN"};

// Empty if this process was given none.
[[nodiscard]] inline std::string RunNameInEnvironment() {
  for (const char* const variable : kRunVariables) {
    const char* const name = std::getenv(variable);  // NOLINT(concurrency-mt-unsafe)
    if (name != nullptr && *name != '\0') return name;
  }
  return {};
}

}  // namespace sluice::client
