// Memory that one user's processes share, and that nothing can shrink under them, as it can a
// mapped file. It goes when the last of them does. Internal to this layer.
#pragma once

#include <memory>

#include "base/basics.h"
#include "io/descriptor.h"

namespace sluice::io {

struct DetachSegment {
  std::size_t bytes = 0;
  void operator()(std::byte* memory) const;
};
using SharedSegment = std::unique_ptr<std::byte, DetachSegment>;

// The first segment in `list` that still exists. If there is none, it adds one, with `mark` to tell
// it from a later one of its number. `list` is open for appending. Null if none can be had.
[[nodiscard]] SharedSegment ShareSegment(const Descriptor& list, std::size_t bytes,
                                         std::uint64_t mark);

}  // namespace sluice::io
