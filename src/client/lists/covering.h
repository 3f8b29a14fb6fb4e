// What the puts of a step hold of one array.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/lists/cut.h"

namespace sluice::client {

// Any thread may read it.
struct Covering {
  std::uint32_t array = 0;
  std::vector<Box> boxes{};
  std::shared_ptr<const Cut> cut{};  // Null if the array is empty or shared.
  std::optional<Error> lost{};       // As in KnownCut.

  // Null if no list has any of the array.
  [[nodiscard]] const Cut::Family* Family() const { return cut ? cut->FamilyOf(array) : nullptr; }
};

}  // namespace sluice::client
