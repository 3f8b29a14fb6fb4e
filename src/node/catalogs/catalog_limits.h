// When catalogs are put away. Only tests change these, so that small steps go the same way.
#pragma once

#include <optional>

#include "base/basics.h"

namespace sluice::node {

struct CatalogLimits {
  std::uint32_t page_bytes = 64 * kKiB;
  // If set, every catalog leaves that has not been wanted for so long, even while it is being read.
  std::optional<Duration> longest_stay{};
};

}  // namespace sluice::node
