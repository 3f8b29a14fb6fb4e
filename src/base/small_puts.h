// How a small put is cut where a mirror's bytes cost more than further messages do: between hosts,
// and when memory is short.
#pragma once

#include <algorithm>

#include "base/striping.h"

namespace sluice {

inline constexpr std::uint32_t kSmallPutData = 3;

// Up to so many data fragments, which are finer than the policy's least.
inline Striping FinerStriping(std::uint64_t bytes, std::uint32_t max_data, StripePolicy policy) {
  constexpr std::uint32_t kLeastFinerBytes = 16 * kKiB;
  policy.min_fragment_bytes = std::max(policy.min_fragment_bytes / 8 * 3,
                                       std::min(policy.min_fragment_bytes, kLeastFinerBytes));
  return Striping::For(bytes, std::min(max_data, kSmallPutData), policy);
}

// The cut that takes least memory, with fragments down to one block.
inline Striping FinestStriping(std::uint64_t bytes, std::uint32_t max_data,
                               const StripePolicy& policy) {
  StripePolicy finest = policy;
  finest.min_fragment_bytes = kBlockBytes;
  return Striping::For(bytes, max_data, finest);
}

}  // namespace sluice
