// Opens what an earlier release's ledger stored. See sealed/README.md.
#pragma once

#include "core/ledger.h"

namespace sluice::migration {

// A core::Migration.
[[nodiscard]] Result<std::unique_ptr<core::EarlierLedger>> Open(ByteView snapshot);

// As core::OpenRecord, for a stream's record in an earlier release's export.
[[nodiscard]] Result<core::Stream> OpenEarlierRecord(ByteView record);

}  // namespace sluice::migration
