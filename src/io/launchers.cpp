#include "io/launchers.h"

#include <fmt/format.h>

#include <cstdlib>
#include <fstream>

namespace sluice::io {

bool CameWithSlurmTask(const char* variable) {
  const char* const task = std::getenv("SLURM_TASK_PID");  // NOLINT(concurrency-mt-unsafe)
  const char* const value = std::getenv(variable);         // NOLINT(concurrency-mt-unsafe)
  if (task == nullptr || value == nullptr) return false;
  const std::string own = fmt::format("{}={}", variable, value);
  std::ifstream environment(fmt::format("/proc/{}/environ", task));
  for (std::string setting; std::getline(environment, setting, '\0');) {
    if (setting == own) return true;
  }
  return false;
}

}  // namespace sluice::io
