// Opens a ledger of release 0.1.0, for version 2 to go on from.
#pragma once

#include "migration/v2/core/ledger.h"

namespace sluice::migration {

// A v2::Migration.
[[nodiscard]] Result<std::unique_ptr<v2::EarlierLedger>> OpenVersion1(ByteView snapshot);
// In version 2, for a later one to go on from. It has what 0.2.0 left out of a ledger of 0.1.0.
[[nodiscard]] Bytes EncodedState(const v2::Ledger& ledger);

}  // namespace sluice::migration
