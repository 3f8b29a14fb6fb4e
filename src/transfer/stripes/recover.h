// Gets one whole fragment for repair: from the rest of its stripe, or from a node that rebuilds it.
#pragma once

#include "transfer/stripes/context.h"

namespace sluice::transfer {

[[nodiscard]] std::unique_ptr<Transfer> StartRecover(Context& context, RecoverJob job,
                                                     DataPath::Done<SharedBody> done);

}  // namespace sluice::transfer
