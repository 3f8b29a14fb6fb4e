// Power cuts that take the ledger's logs with them, so that only the disks are left.
#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

constexpr Duration kLongestHoard = 6s;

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
  co_return co_await Reboot(victims, spoilt, older, std::nullopt);
}

Script Nemesis::Reboot(Victims victims, Victims spoilt, std::vector<Disk> older,
                       std::optional<ClusterStatus> promised) {
  report_.Count("fault: reboot most or all hosts");
  checker_.AllowSalvage(true);
  do {
    checker_.AllowLoss();
    checker_.ExpectEvictedStepsToLast(spoilt);
    if (const auto status = std::exchange(promised, {})) checker_.ExpectStepsOnFlashToLast(*status);
    for (; !spoilt.empty(); spoilt.pop_back(), older.pop_back()) {
      Spoil(*spoilt.back(), AnyLossOfDisks(), std::move(older.back()));
    }
    for (Machine* machine : victims) Spoil(*machine, DiskLoss::kMemory, cluster_.BlankDisk());
    power_cut_at_ = loop_.Now();
    co_await AWhile();
    without_power_ = TimeWithoutPower();
    power_cut_at_.reset();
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

// Lets a backlog leave memory, and makes the disks lag behind that or behind its release. A step
// may be ended at the last moment.
Script Nemesis::TemptFate() {
  const bool hoard = !history_.holding && rng_.Percent(70);
  const bool hang_early = hoard && rng_.Percent(35);
  if (hang_early) HangDisks(100, kLongestHoard + 1s);
  if (hoard) {
    history_.holding = true;
    co_await io::Sleep(loop_, rng_.Between(1s, kLongestHoard));
    history_.holding = false;
  }
  if (hang_early) co_return {};
  if (rng_.Percent(50)) {
    HangDisks(100, 3s);
    co_await io::Sleep(loop_, rng_.Between(0s, 3s));
    co_return {};
  }
  HangDisks(30, rng_.Between(0s, 2s));
  co_await io::Sleep(loop_, AMoment(rng_));
  if (rng_.Percent(30)) co_return {};
  Script ending = rng_.Percent(50) ? Abort() : Rewind();
  co_await ending;
  co_return {};
}

void Nemesis::HangDisks(std::uint64_t percent, Duration span) {
  for (Machine& machine : cluster_.machines()) {
    if (!machine.node || !rng_.Percent(percent)) continue;
    FakeLoop& disk = *machine.loops.back();
    disk.Pause();
    loop_.After(span, [&disk] { disk.Resume(); });
  }
}

Nemesis::DiskLoss Nemesis::AnyLossOfDisks() {
  return rng_.OneOf({DiskLoss::kWhole, DiskLoss::kOlder, DiskLoss::kRottenCopy});
}

}  // namespace sluice::sim
