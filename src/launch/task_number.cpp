#include "launch/task_number.h"

#include <cstdlib>
#include <initializer_list>

namespace sluice::launch {

const char* TaskNumberVariable() {
  constexpr const char* kSlurm = "SLURM_PROCID";
  for (const char* name : {"OMPI_COMM_WORLD_RANK", "PMI_RANK", "PALS_RANKID", "FLUX_TASK_RANK",
                           "PMIX_RANK", kSlurm, "PBS_VNODENUM", "PBS_NODENUM"}) {
    if (std::getenv(name) != nullptr) return name;
  }
  return kSlurm;
}

}  // namespace sluice::launch
