// What the conversion must do beyond copying fields. Each rule is in a file of its own, and is
// declared and listed here. It finds all fields that both records have already copied.
#pragma once

#include <initializer_list>

#include "core/records/state.h"
#include "ledger6/core/records/state.h"

namespace sluice::migration {

namespace old = sluice_ledger6;

// For each stream's record: one in use, a dormant one, or the portable one of an export.
using StreamRule = void (*)(const old::core::Stream& was, core::Stream& stream);

// For the whole state, once its streams are done and its lookups are built. Every replica must get
// the same result. It may use today's rules, and must keep the state's sums in step.
// `was` has no lookups, such as a step's declaration() and tiles().
using StateRule = void (*)(const old::core::State& was, core::State& state);

inline const std::initializer_list<StreamRule> kStreamRules{};
inline const std::initializer_list<StateRule> kStateRules{};

}  // namespace sluice::migration
