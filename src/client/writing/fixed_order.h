// A seal brings the fixed arrays that its step lacks, so a writer notes them in the order of its
// calls. That is done as a call arrives, unless an earlier one has yet to show what it brings.
#pragma once

#include "client/states/states.h"

namespace sluice::client {

// Whether what later seals must bring depends on how this call goes on.
[[nodiscard]] bool MayChangeSeals(const PutCall& call);
// For a call that is about to join the writer's queue.
[[nodiscard]] bool MustLoadInTurn(const WriterState& writer, const PutCall& call);

}  // namespace sluice::client
