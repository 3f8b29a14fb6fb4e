#include "io/launchers.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <fstream>

namespace sluice::io {
namespace {

// 0 if it has none, or that cannot be seen.
int ParentOf(int process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  int parent = 0;
  for (std::string word; status >> word;) {
    if (word == "PPid:" && status >> parent) break;
  }
  return parent;
}

}  // namespace

std::string AddressOfMpiexec() {
  for (int process = ::getppid(); process > 0; process = ParentOf(process)) {
    std::ifstream words(fmt::format("/proc/{}/cmdline", process));
    std::string word;
    if (!std::getline(words, word, '\0') || !word.ends_with("hydra_pmi_proxy")) continue;
    while (std::getline(words, word, '\0')) {
      if (word == "--control-port" && std::getline(words, word, '\0')) return word;
    }
    break;
  }
  return {};
}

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
