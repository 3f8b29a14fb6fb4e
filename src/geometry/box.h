// Arithmetic on boxes. Boxes that meet in one call have the same number of axes.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sluice/model.h"

namespace sluice::geometry {

// The product of `count`. The caller knows that it fits: the box lies in a valid array.
[[nodiscard]] std::uint64_t Elements(std::span<const std::uint64_t> count);
// Safe on any box, whatever its number of axes.
[[nodiscard]] bool Inside(const Box& box, std::span<const std::uint64_t> shape);
[[nodiscard]] Box Whole(std::span<const std::uint64_t> shape);
// Nothing if they share no element.
[[nodiscard]] std::optional<Box> Intersect(const Box& a, const Box& b);
// Disjoint boxes that make up what the disjoint `covers` leave of `region`.
[[nodiscard]] std::vector<Box> Uncovered(const Box& region, const std::vector<Box>& covers);
// "[0:4, 8:12]"
[[nodiscard]] std::string Describe(const Box& box);

}  // namespace sluice::geometry
