// Puts bytes into a socket. Where it may, it lends the socket their pages instead of copying them.
// Internal to this layer.
#pragma once

#include "io/descriptor.h"
#include "io/files.h"
#include "io/send_queue.h"

namespace sluice::io {

// Lends the long segments that are marked as lendable, or lie in `lender`, which may be null.
// Returns how many bytes the socket took before it filled up or failed.
[[nodiscard]] std::size_t SendSome(const Descriptor& socket, Segments& segments,
                                   const MappedFile* lender);

}  // namespace sluice::io
