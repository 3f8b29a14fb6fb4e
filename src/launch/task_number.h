// Which of its launcher's tasks this process is.
#pragma once

namespace sluice::launch {

// The variable that holds that number. Launchers nest, as mpiexec does in a Slurm job, and the
// innermost counts. With none it is Slurm's.
[[nodiscard]] const char* TaskNumberVariable();

}  // namespace sluice::launch
