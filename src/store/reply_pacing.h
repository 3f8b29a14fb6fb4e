// The sizes at which a node paces its replies: see reply_pacer.h.
#pragma once

#include "base/basics.h"

namespace sluice::store {

struct ReplyPacing {
  // Smaller replies cost the network more by their number than by their bytes.
  std::uint32_t least_paced_bytes = 32 * kKiB;
  // The range of the limit on bytes in flight. It is never 0.
  std::uint64_t least_limit_bytes = kMiB;
  std::uint64_t most_limit_bytes = 64 * kMiB;
};

}  // namespace sluice::store
