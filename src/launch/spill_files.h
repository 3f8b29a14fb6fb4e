// Joins two folders of one node's spill files, while the node has neither open.
#pragma once

#include "launch/data_folder.h"

namespace sluice::launch {

// It may be interrupted and repeated.
[[nodiscard]] Status MoveSpillFiles(const DataFolder& from, const DataFolder& into);

}  // namespace sluice::launch
