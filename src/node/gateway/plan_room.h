// Keeps the plans and declarations that wait in a node's connections within a fixed amount of
// memory.
#pragma once

#include <algorithm>

#include "core/steps/plans.h"

namespace sluice::node {

// Never more than a connection's own share of memory, so it can always be sent.
inline constexpr std::size_t kLeastPage = 128;

// The size of the next page. It takes at most half of what is left, so readers that take no replies
// slow the others, and never stop them.
[[nodiscard]] constexpr std::size_t PageSizeWith(std::size_t unsent_bytes) {
  constexpr std::size_t kMostUnsentBytes = kMiB;
  constexpr std::size_t kBytesPerMatch = 64;
  const std::size_t left = kMostUnsentBytes - std::min(kMostUnsentBytes, unsent_bytes);
  return std::clamp(left / 2 / kBytesPerMatch, kLeastPage, core::kFullPage);
}

// A declaration is not sent in pages, so those who ask for one take turns. Plans alone leave room.
[[nodiscard]] constexpr bool HasRoomForLongReply(std::size_t unsent_bytes,
                                                 std::uint64_t arena_bytes) {
  return unsent_bytes < 2 * kMiB + arena_bytes / 2048;
}

}  // namespace sluice::node
