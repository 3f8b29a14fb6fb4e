// Which launcher has set a variable of this process. Launchers nest, and hand their variables down.
#pragma once

#include <string>

namespace sluice::io {

// Whether the Slurm task that this process is, or descends from, began with that value. Then no
// launcher inside the task has set it. False if that task cannot be seen.
[[nodiscard]] bool CameWithSlurmTask(const char* variable);

// Where the mpiexec of MPICH that this process descends from listens. It is the same on all of its
// hosts. Empty if there is none, or it cannot be seen.
[[nodiscard]] std::string AddressOfMpiexec();

}  // namespace sluice::io
