// Opens what an earlier release's ledger stored. See sealed/README.md.
#pragma once

#include "core/ledger.h"

namespace sluice::migration {

// A core::Migration.
[[nodiscard]] Result<std::unique_ptr<core::EarlierLedger>> Open(ByteView snapshot);

// As core::OpenRecord, for a stream's record in an export that a ledger of `format` wrote.
[[nodiscard]] Result<core::Stream> OpenRecord(std::byte format, ByteView record);

// What a disk that release 0.3.0 went on without has to say to that release's ledger. See
// core/recovery/withheld_steps.h.
//
// Both are snapshots: of the `kept` ledger, and of the `copy` on the disk. The entries are for the
// former, and there are none if it does not wait for this disk.
[[nodiscard]] std::vector<Bytes> EntriesOfReturnedDisk(ByteView kept, ByteView copy, NodeId node,
                                                       std::uint64_t disk);

}  // namespace sluice::migration
