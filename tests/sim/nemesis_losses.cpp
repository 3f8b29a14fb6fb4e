// The faults that destroy data.
#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

constexpr Duration kLongestHold = 100s;

}  // namespace

// Freeing a step also ends the need to repair or move it, which would hide a repair that is stuck.
Script Nemesis::WithStepsHeld(Script fault) {
  const bool loses_data = std::ranges::count(plan_.faults, Fault::kLosePastParity) > 0;
  if (loses_data || history_.holding || rng_.Percent(50)) co_return co_await fault;
  report_.Count("fault: readers stop releasing");
  history_.holding = true;
  const io::Lifetime hold;
  loop_.After(kLongestHold, hold.Guard([this] {
    report_.Count("reached: repair waits for releases");
    checker_.CheckRepairIsStarved();
    history_.holding = false;
  }));
  co_await AWhile();
  co_await fault;
  history_.holding = false;
  co_return {};
}

Script Nemesis::Destroy(Script loss) {
  if (destroying_ || corrupted_) co_return {};
  destroying_ = true;
  while (restarting_ > 0) co_await io::Sleep(loop_, 50ms);
  co_await operator_.AwaitProtection();
  if (rng_.Percent(50)) co_await io::Sleep(loop_, rng_.Between(0s, plan_.fault_gap));
  if (rng_.Percent(50)) co_await AwaitBusyMoment();
  co_await loss;
  co_await operator_.AwaitProtection();
  destroying_ = false;
  co_return {};
}

Script Nemesis::LoseDisk() {
  const Victims victims = OnHosts(rng_.Between(1, plan_.policy.parity));
  std::vector<Disk> older;
  for (const Machine* machine : victims) older.push_back(machine->disk);
  const std::uint64_t kind = rng_.Below(4);
  if (kind == 0) {
    co_await AWhile();
    co_await operator_.AwaitProtection();
  }
  for (std::size_t index = 0; index < victims.size(); ++index) {
    Machine& machine = *victims[index];
    if (machine.gone) continue;
    Stop(machine, rng_.Percent(50));
    ++machine.data_losses;
    Disk blank = cluster_.BlankDisk();
    if (kind == 0) {
      report_.Count("fault: older disk", machine.address);
      machine.disk = std::move(older[index]);
      machine.disk.flash.faults() = {};
    } else if (kind == 1) {
      report_.Count("fault: no disk", machine.address);
      machine.disk = std::move(blank);
    } else if (kind == 2) {
      report_.Count("fault: power loss, only flash left", machine.address);
      machine.disk.arena = std::move(blank.arena);
      machine.disk.log = std::move(blank.log);
    } else {
      report_.Count("fault: torn log, damaged arena", machine.address);
      machine.disk.log.TearAppends();
      for (int flips = 0; flips < 20; ++flips) rng_.Pick(machine.disk.arena) ^= std::byte{4};
    }
  }
  co_await AWhile();
  for (Machine* machine : victims) cluster_.Start(*machine);
  co_return {};
}

Script Nemesis::CorruptFlash() {
  Machine& machine = AnyMachine();
  for (int tries = 0; tries < 20 && !corrupted_; ++tries) {
    corrupted_ = machine.disk.flash.Corrupt();
    if (!corrupted_) co_await io::Sleep(loop_, 100ms);
  }
  if (!corrupted_) co_return {};
  ++machine.data_losses;
  report_.Count("fault: corrupt flash", machine.address);
  for (int more = 0; more < 3; ++more) machine.disk.flash.Corrupt();
  co_return {};
}

Script Nemesis::LoseNode() {
  if (draining_ || !MayAddMachine()) co_return {};
  Machine& lost = AnyMachine();
  co_await operator_.AwaitUp(lost.id);  // One that never joined cannot be removed.
  co_await operator_.AwaitProtection();
  report_.Count("fault: lose node for good", lost.address);
  Stop(lost, true);
  ++lost.data_losses;
  lost.gone = true;
  const bool spare_domain = plan_.nodes_per_host == 1 && plan_.nodes >= 2 * plan_.policy.parity + 2;
  if (spare_domain && rng_.Percent(50)) {
    co_await operator_.AwaitProtection();
    report_.Count("reached: protected without the lost node");
  }
  co_await AWhile();
  Machine& replacement = cluster_.Add(lost.host);
  cluster_.Start(replacement);
  co_await operator_.AwaitUp(replacement.id);
  cluster_.ListInstead(lost, replacement);
  co_await operator_.Remove(lost.id);
  co_return {};
}

// The logs stay, so that the ledger lives to say what was lost.
Script Nemesis::LosePastParity() {
  const Victims victims = OnHosts(plan_.policy.parity + rng_.Between(1, 2));
  report_.Count("fault: loss past the parity");
  checker_.AllowLoss();
  for (Machine* machine : victims) {
    Stop(*machine, false);
    ++machine->data_losses;
    Disk blank = cluster_.BlankDisk();
    blank.log = std::move(machine->disk.log);
    machine->disk = std::move(blank);
  }
  co_await AWhile();
  for (Machine* machine : victims) cluster_.Start(*machine);
  co_return {};
}

}  // namespace sluice::sim
