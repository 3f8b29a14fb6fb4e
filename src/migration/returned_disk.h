// What a disk that release 0.3.0 went on without has to say to that release's ledger. See
// core/recovery/withheld_steps.h.
#pragma once

#include <vector>

#include "base/basics.h"

namespace sluice::migration {

// Both are snapshots: of the `kept` ledger, and of the `copy` on the disk. The entries are for the
// former, and there are none if it does not wait for this disk.
[[nodiscard]] std::vector<Bytes> EntriesOfReturnedDisk(ByteView kept, ByteView copy, NodeId node,
                                                       std::uint64_t disk);

}  // namespace sluice::migration
