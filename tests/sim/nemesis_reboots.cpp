// Power cuts that take the ledger's logs with them, so that only the disks are left.
#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

Duration AMoment(Rng& rng) { return rng.Between(0s, rng.OneOf<Duration>({1ms, 100ms, 1s})); }

}  // namespace

Script Nemesis::RebootMost() {
  if (draining_ || std::exchange(changing_a_stream_, true)) co_return {};
  Victims victims = OnHosts(cluster_.machines().size());
  if (rng_.Percent(30)) co_await ChooseMostVoters(victims);
  Victims spoilt = rng_.Percent(35) ? OnHosts(plan_.policy.parity) : Victims();
  std::vector<Disk> older;
  for (const Machine* machine : spoilt) older.push_back(machine->disk);
  co_await TemptFate();

  report_.Count("fault: reboot most or all hosts");
  checker_.AllowSalvage(true);
  do {
    checker_.AllowLoss();
    checker_.ExpectEvictedStepsToLast(spoilt);
    for (; !spoilt.empty(); spoilt.pop_back(), older.pop_back()) {
      Spoil(*spoilt.back(), AnyLossOfDisks(), std::move(older.back()));
    }
    for (Machine* machine : victims) Spoil(*machine, DiskLoss::kMemory, cluster_.BlankDisk());
    co_await AWhile();
    for (std::size_t id = 0; id < cluster_.machines().size(); ++id) {
      cluster_.Start(*rng_.Pick(victims));
      co_await io::Sleep(loop_, rng_.Between(0ms, rng_.Percent(90) ? 20ms : 1s));
    }
    for (Machine& machine : cluster_.machines()) cluster_.Start(machine);
    // The next cut, if any, falls around the salvage.
    const std::uint64_t era = checker_.era();
    for (int looks = 0; looks < 2000 && checker_.era() == era; ++looks) {
      co_await io::Sleep(loop_, 2ms);
    }
    co_await io::Sleep(loop_, AMoment(rng_));
  } while (rng_.Percent(25));
  co_await RecoverFromSalvage();
  changing_a_stream_ = false;
  co_return {};
}

// Lets a backlog leave memory, makes disks lag, and ends a step at the last moment.
Script Nemesis::TemptFate() {
  const bool hoard = !history_.holding && rng_.Percent(60);
  if (hoard) {
    history_.holding = true;
    co_await io::Sleep(loop_, rng_.Between(1s, 6s));
    history_.holding = false;
  }
  for (Machine& machine : cluster_.machines()) {
    if (!machine.node || !rng_.Percent(30)) continue;
    FakeLoop& disk = *machine.loops.back();
    disk.Pause();
    loop_.After(rng_.Between(0s, 2s), [&disk] { disk.Resume(); });
  }
  co_await io::Sleep(loop_, AMoment(rng_));
  if (rng_.Percent(60)) co_return {};
  Script ending = rng_.Percent(50) ? Abort() : Rewind();
  co_await ending;
  co_return {};
}

Nemesis::DiskLoss Nemesis::AnyLossOfDisks() {
  return rng_.OneOf({DiskLoss::kWhole, DiskLoss::kOlder, DiskLoss::kRottenCopy});
}

}  // namespace sluice::sim
