// What the ledger tells readers and operators.
#pragma once

#include "core/state.h"
#include "protocol/plan.h"

namespace sluice::core {

// `wanted` Matches the buffer's declaration. If the buffer has all of `past_layouts`, which the
// reader knows to cover what it wants, nothing is searched.
[[nodiscard]] Plan PlanFor(const Buffer& buffer, const Layout& wanted,
                           std::span<const Digest> past_layouts = {});

// Everything in a ClusterStatus that the ledger alone knows.
[[nodiscard]] ClusterStatus StatusOf(const State& state);

}  // namespace sluice::core
