// Naming a worker, so that the ledger knows it again after a restart.
//
// A name comes from the host and the command line. Processes that have the same are numbered, and
// so are a process's workers of one group. Each takes the lowest number that is free.
#pragma once

#include <memory>
#include <string_view>

#include "protocol/read_commands.h"

namespace sluice::client {

struct NamedWorker {
  core::WorkerName name = 0;
  bool has_company = false;  // Another of its group is known to run on this host.
};

// No other worker of the group gets the name while it is held. Any thread may call.
[[nodiscard]] std::shared_ptr<const NamedWorker> NameWorker(std::string_view stream,
                                                            std::string_view group);

}  // namespace sluice::client
