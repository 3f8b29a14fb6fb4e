// From the sealed ledger's records to today's: first by their structure, then by the rules.
#pragma once

#include "migration/rules.h"

namespace sluice::migration {

[[nodiscard]] core::Stream Convert(const old::core::Stream& was);
[[nodiscard]] core::State Convert(const old::core::State& was);

// These change only the Overview in `state`, and apply no rule.
void CopyNodes(const old::core::State& was, core::State& state);
void CopyOverviewButNodes(const old::core::State& was, core::State& state);

}  // namespace sluice::migration
