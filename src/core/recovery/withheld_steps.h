// Steps that release 0.3.0 kept from readers, or had yet to hear of, because disks were missing.
//
// Only that release's rules can tell from those disks which of the steps have ended. So its last
// ledger is kept as it was, and each disk that returns adds its entries to that. Meanwhile the
// streams that may get steps back take no calls, so nothing has to be merged: once the kept ledger
// hands a stream back, the stream takes the place of the one here.
#pragma once

#include "core/recovery/earlier_ledger.h"

namespace sluice::core {

// Fails with kUnavailable if the stream waits for the disks.
[[nodiscard]] Status CheckServed(const Overview& state, const std::string& stream);
// Also for a command that would give up the steps' files.
[[nodiscard]] Status CheckServed(const Overview& state, const Command& command);
// For an operator. There are withheld steps.
[[nodiscard]] std::string WhyWithheld(const Overview& state);

[[nodiscard]] Status Apply(State& state, AddEarlierEntry& add, Migration migration);
[[nodiscard]] Status Apply(State& state, const GiveUpWithheld& give_up);

}  // namespace sluice::core
