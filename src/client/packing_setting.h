// $SLUICE_PACKING, which overrides the client's own choice of what to pack.
#pragma once

#include "transfer/jobs/transfer.h"

namespace sluice::client {

// kInvalidArgument if the variable holds a word that means nothing.
[[nodiscard]] Result<transfer::Packing> PackingFromEnvironment();

}  // namespace sluice::client
