// Divides a transfer into sections, which separate data paths can move at the same time.
#pragma once

#include <vector>

#include "transfer/transfer.h"

namespace sluice::transfer {

// At most `count` gets, of about equal bytes, that together do the job. Each takes neighbouring
// parts of few puts, so that hardly a fragment is read by two.
[[nodiscard]] std::vector<GetJob> Divide(const GetJob& job, std::size_t count);

// At most `count` runs of stripes, of one try. None of them reports that it is abandoned.
[[nodiscard]] std::vector<PutJob> Divide(const PutJob& job, PutId put, const Striping& striping,
                                         std::size_t count);

// Adds one stored section to the others. Fails if a node restarted between them, since it may
// have lost what it took before.
[[nodiscard]] Status Join(StoredPut& others, const StoredPut& section);

}  // namespace sluice::transfer
