// The fault after which only an operator's word lets the cluster go on.
#include "core/catalogs/catalog_rules.h"
#include "core/ledger.h"
#include "sim/nemesis.h"

namespace sluice::sim {

// Often after they have committed for a while on their own.
Script Nemesis::LoseVotersForGood() {
  if (draining_ || !MayAddMachine() || std::exchange(changing_a_stream_, true)) co_return {};
  draining_ = true;
  Victims victims;
  co_await ChooseMostVoters(victims);
  if (!plan_.racks.empty() && rng_.Percent(30)) {
    for (Machine* neighbour : InRackOf(*victims.front())) {
      if (std::ranges::count(victims, neighbour) == 0) victims.push_back(neighbour);
    }
  }
  Victims survivors = Present();
  std::erase_if(survivors, [&](Machine* one) { return std::ranges::count(victims, one) > 0; });
  const auto is_listed = [&](const Machine* one) {
    return one->node && cluster_.file().Contacts().contains(one->id);
  };
  // One host's nodes become the domains, and with full windows may stay so: see
  // journal/gone-for-good.md.
  const bool keeps_domains =
      plan_.nodes_per_host == 1 || std::ranges::any_of(survivors, [&](const Machine* one) {
        return one->host != survivors.front()->host;
      });
  if (keeps_domains && std::ranges::any_of(survivors, is_listed) && AllKnowEveryStream()) {
    if (rng_.Percent(60)) {
      for (const Machine* other : survivors) world_.network().Isolate(other->address);
      co_await io::Sleep(loop_, rng_.Between(0s, 2s));
    }
    co_await GoOnWithout(victims);
  }
  draining_ = changing_a_stream_ = false;
  co_return {};
}

// The simulated readers would ask for them for ever.
Script Nemesis::AbortStepsThatDoNotOpen(const StreamPlan& stream) {
  std::set<Step> doomed;
  for (const Machine* machine : Present()) {
    if (!machine->node || machine->node->ledger().state().era != checker_.era()) continue;
    const core::State& state = machine->node->ledger().state();
    for (const auto& [generation, staged] : state.steps) {
      if (staged.stream == stream.name && core::CatalogIsLost(state, staged))
        doomed.insert(staged.step);
    }
  }
  for (const Step step : doomed) {
    report_.Count("reached: a catalog went with the voters");
    history_.Of(stream, step, history_.EpochOf(stream.name)).aborting = true;
    co_await operator_.Abort(stream.name, step);
  }
  co_return {};
}

Script Nemesis::GoOnWithout(Victims victims) {
  report_.Count("fault: most voters are gone for good");
  checker_.AllowLoss();
  checker_.AllowSalvage(true);
  checker_.AllowAcceptedLoss(true);
  std::set<std::uint32_t> gone;
  for (Machine* machine : victims) {
    Stop(*machine, rng_.Percent(50));
    ++machine->data_losses;
    machine->gone = true;
    gone.insert(machine->id);
  }
  world_.network().Heal();
  co_await AWhile();
  checker_.ExpectCompleteStepsToStay();
  co_await operator_.GoOnWithout(gone);
  std::vector<NodeId> replacements;
  for (const NodeId id : gone) {
    Machine& replacement = cluster_.Add(std::string(cluster_.machines()[id].host));
    replacement.rack = cluster_.machines()[id].rack;
    cluster_.Start(replacement);
    replacements.push_back(replacement.id);
  }
  auto replacement = replacements.begin();
  for (const NodeId id : gone) {
    co_await operator_.AwaitUp(*replacement);
    cluster_.ListInstead(cluster_.machines()[id], cluster_.machines()[*replacement++]);
  }
  // Lost steps keep the cluster unprotected, and their consumers may have finished.
  for (const StreamPlan& stream : plan_.streams) {
    co_await AbortStepsThatDoNotOpen(stream);
    co_await RestartFromCheckpoint(stream);
  }
  co_await operator_.AwaitProtection();
  checker_.AllowAcceptedLoss(false);
  checker_.AllowSalvage(false);
  co_return {};
}

}  // namespace sluice::sim
