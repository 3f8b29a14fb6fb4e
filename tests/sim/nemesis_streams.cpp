// The operator's commands that discard steps.
#include "sim/nemesis.h"

namespace sluice::sim {

Script Nemesis::InTurn(Script change) {
  if (std::exchange(changing_a_stream_, true)) co_return {};
  co_await change;
  changing_a_stream_ = false;
  co_return {};
}

Script Nemesis::Rewind() { co_return co_await RestartFromCheckpoint(rng_.Pick(plan_.streams)); }

// The old producers run on until they are told, as those of a hung job might.
Script Nemesis::RestartFromCheckpoint(const StreamPlan& stream) {
  const std::vector<RankProcess*> producers = workload_.RanksOf<Producer>(stream);
  const Step checkpoint = std::ranges::min(producers, {}, &RankProcess::Progress)->Progress();
  const Step first = checkpoint - rng_.Between(0, std::min<Step>(checkpoint, 2));
  report_.Count("fault: rewind", fmt::format("{} to step {}", stream.name, first));
  co_await operator_.Rewind(stream.name, first);
  for (RankProcess* rank : workload_.RanksOf<RankProcess>(stream)) {
    if (!rank->finished() && std::ranges::count(producers, rank) == 0) continue;
    rank->Kill();
    rank->Start();
  }
  co_return {};
}

// One of the newest steps that are known to be declared, which is mostly still there.
Script Nemesis::Abort() {
  const StreamPlan& stream = rng_.Pick(plan_.streams);
  const core::Epoch epoch = history_.EpochOf(stream.name);
  for (Step step = stream.steps; step-- > 0;) {
    StepHistory& doomed = history_.Of(stream, step, epoch);
    if (!doomed.IsDeclared() || history_.LostInSalvage(history_.NameOf(stream.name, step, epoch)) ||
        rng_.Percent(40)) {
      continue;
    }
    report_.Count("fault: abort", fmt::format("step {} of {}", step, stream.name));
    doomed.aborting = true;
    co_await operator_.Abort(stream.name, step);
    doomed.aborted_at = doomed.aborted_at.value_or(loop_.Now());
    break;
  }
  co_return {};
}

Script Nemesis::Retire() {
  const StreamPlan& stream = rng_.Pick(plan_.streams);
  if (stream.declaration.consumers.empty()) co_return {};
  const std::size_t group = rng_.Below(stream.declaration.consumers.size());
  const auto& [name, ranks] = stream.declaration.consumers[group];
  core::Retiree who{name, static_cast<Rank>(rng_.Below(ranks))};
  if (rng_.Percent(30)) who.rank.reset();

  const core::Epoch epoch = history_.EpochOf(stream.name);
  for (Rank rank = 0; rank < ranks; ++rank) {
    if (who.rank.value_or(rank) != rank) continue;
    const std::string address = Consumer::AddressOf(stream, group, rank);
    report_.Count("fault: retire", address);
    history_.retiring[address] = epoch;
    for (Step step = 0; step < stream.steps; ++step) {
      history_.Of(stream, step, epoch).groups[group].releasing.insert(rank);
    }
  }
  co_return co_await operator_.Retire(stream.name, who);
}

}  // namespace sluice::sim
