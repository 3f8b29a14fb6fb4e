#include "launch/task_number.h"

#include <cstdlib>
#include <initializer_list>
#include <string_view>
#include <utility>

#include "io/launchers.h"

namespace sluice::launch {

const char* TaskNumberVariable() {
  constexpr const char* kSlurm = "SLURM_PROCID";
  const auto is_inner = [](const char* name) {
    return std::getenv(name) != nullptr && !io::CameWithSlurmTask(name);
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
  for (const char* name : {kSlurm, "PMIX_RANK", "PBS_VNODENUM", "PBS_NODENUM"}) {
    if (std::getenv(name) != nullptr) return name;
  }
  return kSlurm;
}

}  // namespace sluice::launch
