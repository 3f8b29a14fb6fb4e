// Turns Ctrl-C and its kin into a flag, so that a command can clean up after itself.
#pragma once

#include "base/basics.h"

namespace sluice::launch {

// From now on SIGINT, SIGTERM and SIGHUP only make Interrupted true, and break off any system call
// that is blocked, then or later. Under nohup, SIGHUP stays ignored. A SIGINT that comes half a
// second or more after the first one ends the process at once.
void CatchInterrupts();
// Gives a forked child the usual behaviour back.
void UncatchInterrupts();
[[nodiscard]] bool Interrupted();

// For a process that must outlast a scheduler's warning of a limit, which may reach a whole job.
void IgnoreJobWarnings();

// An error once Interrupted, or once `deadline` has passed while waiting for `awaited`.
[[nodiscard]] Status KeepWaiting(Instant deadline, std::string_view awaited);

}  // namespace sluice::launch
