// Hands a put to the session, for writers and drafts alike.
#pragma once

#include "client/handles.h"

namespace sluice::client {

[[nodiscard]] Call<void>::Hooks HooksOfStartedPut(const WriterHandle& writer,
                                                  std::shared_ptr<UnsavedPuts::Notice> notice);

// With `buffer`, as in PutOptions, the call must not block.
[[nodiscard]] Pending<void> StartPutCall(const std::shared_ptr<WriterHandle>& writer, Mode mode,
                                         Timeout timeout, PutCall call, std::uint64_t buffer = 0);

}  // namespace sluice::client
