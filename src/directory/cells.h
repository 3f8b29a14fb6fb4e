// Sets of cells, and how they fall into bands.
#pragma once

#include "directory/messages.h"

namespace sluice::directory {

using Stretch = std::pair<std::int64_t, std::int64_t>;  // The first cell, and one past the last.

[[nodiscard]] Numbering NumberingOf(const TableEntry& entry, std::span<const ArraySpec> arrays);
[[nodiscard]] Stretch AllOf(const Numbering& numbering);
[[nodiscard]] Stretch BandOf(const Numbering& numbering, std::uint32_t band, std::uint32_t bands);

// They may overlap, and come in any order.
[[nodiscard]] Cells Join(std::vector<Stretch> stretches);
[[nodiscard]] Cells Within(const Cells& cells, Stretch stretch, std::size_t most_runs = SIZE_MAX);
[[nodiscard]] std::uint64_t CountOf(const Cells& cells);

}  // namespace sluice::directory
