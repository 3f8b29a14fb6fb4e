// Turns Ctrl-C and its kin into a flag, so that a run can clean up after itself.
#pragma once

#include "base/basics.h"

namespace sluice::bench {

void CatchInterrupts();
// Gives a forked child the usual behaviour back.
void UncatchInterrupts();
[[nodiscard]] bool Interrupted();

// An error once Interrupted, or once `deadline` has passed while waiting for `awaited`.
[[nodiscard]] Status KeepWaiting(Instant deadline, std::string_view awaited);

}  // namespace sluice::bench
