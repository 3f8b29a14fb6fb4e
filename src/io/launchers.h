// Which launcher has set a variable of this process. Launchers nest, and hand their variables down.
#pragma once

namespace sluice::io {

// Whether the Slurm task that this process is, or descends from, began with that value. Then no
// launcher inside the task has set it. False if that task cannot be seen.
[[nodiscard]] bool CameWithSlurmTask(const char* variable);

}  // namespace sluice::io
