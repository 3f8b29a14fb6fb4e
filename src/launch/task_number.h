// Which of its launcher's tasks this process is, and where.
#pragma once

#include <string>

namespace sluice::launch {

// The variable that holds that number. Launchers nest, as mpiexec does in a Slurm job, and the
// innermost counts. With none it is Slurm's.
[[nodiscard]] const char* TaskNumberVariable();
// The path to the nearest switch or block above a Slurm task's host. Empty if the site has no
// topology, or if another launcher has started this process and so may have passed on another
// host's.
[[nodiscard]] std::string RackOfSlurmTask();

}  // namespace sluice::launch
