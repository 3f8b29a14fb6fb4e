// A rank has one owner now, and its lease names a run.
#include <ranges>

#include "migration/rules.h"

namespace sluice::migration {

void ConvertWriters(const old::core::Stream& was, core::Stream& stream) {
  core::Leases& leases = stream.writers.leases;
  for (core::Leases::Page& page : std::views::values(leases.pages)) page.runs.resize(1);
  // They cost more than they did.
  for (const auto& [rank, lease] : std::exchange(leases, {}).All()) leases.Set(rank, lease);
  // Writers whose ranks had been taken are forgotten, so none may be awaited as a reopener.
  if (!was.takeovers.predecessors.empty()) stream.ending.StopCountingReopeners();
}

}  // namespace sluice::migration
