// A writer's started puts that are plain and linger together. They run as one bundle, and have no
// operations of their own unless that is not saved. See writing/bundle.h.
#pragma once

#include "client/handles.h"

namespace sluice::client {

// For a put that may linger. Empty unless it is plain.
[[nodiscard]] std::optional<Pending<void>> StartInConvoy(
    const std::shared_ptr<WriterHandle>& writer, Step step,
    const std::shared_ptr<const Schema>& schema, std::span<const Source> pieces, Timeout timeout);

}  // namespace sluice::client
