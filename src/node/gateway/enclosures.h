// Small reads, which cost what their messages cost.
#pragma once

#include "wire/read_messages.h"

namespace sluice::node {

inline constexpr std::uint64_t kMostEnclosedBytes = 32 * kKiB;

[[nodiscard]] inline bool ExpectsLittle(const wire::Open& open) {
  return !open.expected.empty() && core::BytesOf(open.expected) <= kMostEnclosedBytes;
}

}  // namespace sluice::node
