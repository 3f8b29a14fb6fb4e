// Storing a put: see DataPath::Put and DataPath::DigestOnly.
#pragma once

#include "transfer/stripes/context.h"

namespace sluice::transfer {

[[nodiscard]] std::unique_ptr<Transfer> StartPut(Context& context, PutJob job,
                                                 DataPath::Done<StoredPut> done);
[[nodiscard]] std::unique_ptr<Transfer> StartDigest(Context& context, PutJob job,
                                                    DataPath::Done<Digest> done);

}  // namespace sluice::transfer
