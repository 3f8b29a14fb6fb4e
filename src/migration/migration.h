// Opens a ledger that an earlier release stored. See journal/migration.md.
#pragma once

#include "core/ledger.h"

namespace sluice::migration {

// A core::Migration.
[[nodiscard]] Result<std::unique_ptr<core::EarlierLedger>> Open(ByteView snapshot);

}  // namespace sluice::migration
