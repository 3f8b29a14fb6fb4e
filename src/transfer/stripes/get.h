// Reading: see DataPath::Get.
#pragma once

#include "transfer/stripes/context.h"

namespace sluice::transfer {

[[nodiscard]] std::unique_ptr<Transfer> StartGet(Context& context, GetJob job,
                                                 DataPath::Done<void> done);

}  // namespace sluice::transfer
