// Between the clients' commands, which only grow, and the ledger's, which may change.
#pragma once

#include "protocol/commands.h"
#include "wire/commands.h"

namespace sluice::node {

[[nodiscard]] core::StreamCommand ForLedger(wire::StreamCommand command);
[[nodiscard]] core::Pin ForLedger(wire::Pin pin);
[[nodiscard]] core::Command ForLedger(wire::Barrier barrier);
[[nodiscard]] core::Command ForLedger(wire::Drain drain);
[[nodiscard]] core::Command ForLedger(wire::Remove remove);
[[nodiscard]] core::Command ForLedger(wire::ForgetStreams forget);
[[nodiscard]] core::Command ForLedger(wire::SetQuota set);
[[nodiscard]] core::Command ForLedger(wire::ImportDormant import);

[[nodiscard]] wire::Outcome ForClient(core::Outcome outcome);

}  // namespace sluice::node
