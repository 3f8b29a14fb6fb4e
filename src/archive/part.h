// Several processes, each on a host of its own, may share one export or import.
#pragma once

#include <cstdint>
#include <functional>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::archive {

struct Part {
  std::size_t index = 0;
  std::size_t count = 1;

  // The first part alone does what must be done once, such as writing the folder's records.
  [[nodiscard]] bool Leads() const { return index == 0; }
  // Work is numbered, and dealt out in turn.
  [[nodiscard]] bool Has(std::uint64_t number) const { return number % count == index; }
};

// Repeats `attempt` while it fails with a retryable error, until `progress` has given the same
// number for `patience`. So slow parts are waited for, and lost ones are not.
[[nodiscard]] Status AwaitParts(Timeout patience, const std::function<Status()>& attempt,
                                const std::function<std::uint64_t()>& progress);

}  // namespace sluice::archive
