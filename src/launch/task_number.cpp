#include "launch/task_number.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <initializer_list>
#include <string>
#include <string_view>
#include <utility>

namespace sluice::launch {
namespace {

// Whether the Slurm task that this process is, or descends from, began with that value. Then no
// launcher inside the task has set it. False if that task cannot be seen.
bool CameWithSlurmTask(const char* variable, const char* value) {
  const char* const task = std::getenv("SLURM_TASK_PID");
  if (task == nullptr) return false;
  const std::string own = fmt::format("{}={}", variable, value);
  std::ifstream environment(fmt::format("/proc/{}/environ", task));
  for (std::string setting; std::getline(environment, setting, '\0');) {
    if (setting == own) return true;
  }
  return false;
}

}  // namespace

const char* TaskNumberVariable() {
  constexpr const char* kSlurm = "SLURM_PROCID";
  const auto is_inner = [](const char* name) {
    const char* const value = std::getenv(name);
    return value != nullptr && !CameWithSlurmTask(name, value);
  };
  // A launcher with one task has started a script or a shell, whose children inherit its variables.
  for (const auto& [rank, size] :
       {std::pair("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE"), {"PMI_RANK", "PMI_SIZE"}}) {
    const char* const tasks = std::getenv(size);
    const bool is_alone = tasks != nullptr && std::string_view(tasks) == "1";
    if (is_inner(rank) && !is_alone) return rank;
  }
  for (const char* name : {"PALS_RANKID", "FLUX_TASK_RANK"}) {
    if (is_inner(name)) return name;
  }
  // Torque's $PBS_VNODENUM counts processors, so it leaps if there is one task on each host.
  for (const char* name : {kSlurm, "PMIX_RANK", "PBS_NODENUM"}) {
    if (std::getenv(name) != nullptr) return name;
  }
  return kSlurm;
}

// The pattern has a word for each part of the address, whose last may have dots of its own.
std::string RackOfSlurmTask() {
  const char* const address = std::getenv("SLURM_TOPOLOGY_ADDR");
  const char* const pattern = std::getenv("SLURM_TOPOLOGY_ADDR_PATTERN");
  if (address == nullptr || pattern == nullptr ||
      std::string_view(TaskNumberVariable()) != "SLURM_PROCID")
    return "";
  auto levels = std::ranges::count(std::string_view(pattern), '.');
  const std::string_view path = address;
  const auto end = std::ranges::find_if(path, [&](char c) { return c == '.' && --levels == 0; });
  return end != path.end() ? std::string(path.begin(), end) : "";
}

}  // namespace sluice::launch
