// Release 0.3.0 went on without missing disks, and kept steps from readers until those returned.
// Such steps stay in its ledger, and leave today's: see core/recovery/withheld_steps.h. Their
// files stay, and so do those of steps that only the missing disks know.
#include <algorithm>
#include <ranges>

#include "core/budget/dormancy.h"
#include "core/recovery/salvage.h"
#include "ledger3/core/membership/brought.h"
#include "ledger3/core/membership/disk_copies.h"
#include "migration/rules.h"

namespace sluice::migration {
namespace {

// The true folders have spoken, and it misses only the wrong ones that stood in for them.
bool MissesOnlyStandIns(const old::core::State& was, const old::core::MissingDisks& missing) {
  const auto unheard = std::views::keys(missing.unheard.disks);
  std::set<NodeId> nodes(unheard.begin(), unheard.end());
  for (const auto& [node, disk] : missing.unheard.earlier) {
    if (missing.heard.contains(disk)) nodes.erase(node);
  }
  return nodes.size() < unheard.size() && old::core::DisksVouch(was, nodes);
}

void AwaitDisks(const old::core::MissingDisks& missing, core::WithheldSteps& withheld) {
  for (const auto* disks : {&missing.unheard.disks, &missing.unheard.earlier}) {
    for (const auto& [node, disk] : *disks) withheld.disks.insert(disk);
  }
  for (const auto& [node, disk] : missing.unheard.disks) withheld.nodes.insert(node);
}

}  // namespace

void SetWithheldStepsAside(const old::core::State& was, core::State& state) {
  std::set<LogIndex> awaited;  // The salvages, by their first indices.
  bool keeps_files = false;
  for (const auto& [salvage, missing] : was.missing_disks) {
    if (!old::core::TakesSteps(was, salvage)) continue;
    keeps_files = true;
    if (!MissesOnlyStandIns(was, missing)) awaited.insert(salvage);
  }
  for (auto& [name, stream] : state.streams) {
    const LogIndex salvage = was.streams.at(name).withheld_at;
    if (salvage == 0 || stream.steps.live.empty()) continue;
    awaited.insert(salvage);
    const auto steps = std::views::keys(stream.steps.live);
    core::DropAsLost(state, stream, {steps.begin(), steps.end()});
    core::ReckonStream(state, name, stream);
  }
  if (keeps_files || !awaited.empty()) state.kept_files = {state.index + 1, state.last_generation};
  if (awaited.empty()) return;
  state.changes->steps.clear();  // The nodes would take them for freed.

  core::WithheldSteps& withheld = state.withheld.emplace();
  withheld.version = was.index;
  for (const LogIndex salvage : awaited) AwaitDisks(was.missing_disks.at(salvage), withheld);
  for (const auto& [name, stream] : was.streams) {
    const bool takes_nothing_back =
        stream.live.empty() ? stream.went_on_after >= *awaited.rbegin() : stream.withheld_at == 0;
    if (takes_nothing_back) withheld.served.insert(name);
  }
}

}  // namespace sluice::migration
