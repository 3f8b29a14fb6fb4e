// How dormant streams get into an export, and from there into another cluster.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Those that owe news, or have subscribers, keep their names, and move as other streams do.
[[nodiscard]] std::vector<std::string> NamedDormant(const State& state);
// The others, on one page of the table.
[[nodiscard]] std::vector<DormantAlike> UnnamedDormant(const State& state, std::uint8_t page);

[[nodiscard]] Status Apply(State& state, const ImportDormant& import);

}  // namespace sluice::core
