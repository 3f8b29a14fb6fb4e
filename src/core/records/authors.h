// Whom an unfinished step has puts from. core/steps/runs.h owns it.
#pragma once

#include "protocol/writer_commands.h"

namespace sluice::core {

struct Authors {
  RunName run;            // Of the last put that named one.
  bool run_died = false;  // One of its writers has, or the step was overdue, since its last put.
  // The rest is about the puts of writers that have leases.
  LogIndex newest_open = 0;  // 0 if there is none.
  SessionId session{};       // If all are from one client.
  bool all_of_run = false;
};

}  // namespace sluice::core
