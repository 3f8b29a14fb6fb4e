// Reading: see DataPath::Get and DataPath::Recover.
#pragma once

#include "transfer/context.h"

namespace sluice::transfer {

[[nodiscard]] std::unique_ptr<Transfer> StartGet(Context& context, GetJob job,
                                                 DataPath::Done<void> done);
[[nodiscard]] std::unique_ptr<Transfer> StartRecover(Context& context, Generation generation,
                                                     Placement placement, std::uint32_t fragment,
                                                     DataPath::Done<ByteView> done);

}  // namespace sluice::transfer
