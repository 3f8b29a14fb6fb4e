// Finds the elements that a step's index lists cover twice, or not at all.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "client/lists/cut.h"

namespace sluice::client {

// kOverlap, naming the array and an index, if a list meets another list or one of `boxes`. Those
// are not compared with each other.
[[nodiscard]] Status CheckDisjoint(const Cut& cut, std::span<const core::Patch> boxes);

// Disjoint boxes that make up what the lists and the boxes in `covers` leave of an array, or of a
// box `within` it that is not empty.
[[nodiscard]] std::vector<Box> HolesOf(const Cut& cut, std::uint32_t array, std::vector<Box> covers,
                                       const std::optional<Box>& within = std::nullopt);

}  // namespace sluice::client
