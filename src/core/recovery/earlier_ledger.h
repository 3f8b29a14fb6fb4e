// What the ledger needs of an earlier release's. src/migration provides it.
#pragma once

#include <memory>

#include "core/records/state.h"

namespace sluice::core {

// A ledger that an earlier release stored, with the rules by which that release applied its log.
class EarlierLedger {
 public:
  virtual ~EarlierLedger() = default;
  // Keeps the Overview in `state` up to date, apart from the nodes' sums.
  virtual void Apply(ByteView entry, State& state) = 0;
  [[nodiscard]] virtual Bytes Snapshot() const = 0;
  // It takes little memory from then on, until it applies another entry.
  [[nodiscard]] virtual State Converted() = 0;
};

// Opens a snapshot that is not in the present format, or refuses it.
using Migration = Result<std::unique_ptr<EarlierLedger>> (*)(ByteView snapshot);

}  // namespace sluice::core
