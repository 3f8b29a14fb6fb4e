// Opens a ledger of release 0.1.0, for version 2 to go on from.
#pragma once

#include "migration/v2/core/ledger.h"

namespace sluice::migration {

// A v2::Migration.
[[nodiscard]] Result<std::unique_ptr<v2::EarlierLedger>> OpenVersion1(ByteView snapshot);

}  // namespace sluice::migration
