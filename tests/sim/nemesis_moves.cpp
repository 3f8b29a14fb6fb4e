// Faults that move a backlog's fragments, each followed by a reboot as soon as it is protected.
#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

// Repair may have to wait for releases.
constexpr Duration kLongestMoveHold = 40s;

}  // namespace

Script Nemesis::Outlast() {
  if (history_.holding || destroying_) co_return {};
  history_.holding = true;
  const io::Lifetime hold;
  loop_.After(kLongestMoveHold, hold.Guard([this] { history_.holding = false; }));
  co_await io::Sleep(loop_, rng_.Between(1s, 6s));
  // What is rebuilt then stays in memory, and its only synced copy with its old holder.
  const bool disks_fill = rng_.Percent(50);
  if (disks_fill) FillFlash(rng_.OneOf({50U, 100U, 100U}));
  for (std::uint64_t moves = disks_fill ? rng_.Between(1, 4) : 1; moves > 0; --moves) {
    co_await MoveFragments();
  }
  co_await Destroy(RebootOnceProtected());
  history_.holding = false;
  co_return {};
}

void Nemesis::FillFlash(std::uint64_t percent) {
  report_.Count("fault: other programs fill the flash disks");
  const auto limit = [this](NodeId node, std::uint64_t bytes) {
    cluster_.machines()[node].disk.flash.faults().capacity_bytes = bytes;
  };
  for (const Machine& machine : cluster_.machines()) {
    if (!rng_.Percent(percent)) continue;
    limit(machine.id, 0);
    loop_.After(kLongestMoveHold,
                std::bind_front(limit, machine.id, FakeDirectory::Faults().capacity_bytes));
  }
}

Script Nemesis::MoveFragments() {
  switch (rng_.Below(5)) {
    case 0:
      return Drain();
    case 1:
      return PauseUntilDead();
    case 2:
      return Destroy(LoseNode());
    case 3:
      return Destroy(LoseDisk());
    default:
      return LoseDevice();
  }
}

Script Nemesis::PauseUntilDead() {
  Process& process = *AnyMachine().process;
  report_.Count("fault: pause node until it is dead", process.host());
  process.Pause();
  co_await io::Sleep(loop_, rng_.Between(6s, 10s));
  process.Resume();
  co_return {};
}

Script Nemesis::LoseDevice() {
  Machine& machine = AnyMachine();
  FakeLoop& flash = *machine.loops[3];
  const bool hangs = rng_.Percent(50);
  report_.Count(hangs ? "fault: flash hangs for long" : "fault: flash fails for long",
                machine.address);
  if (hangs) {
    flash.Pause();
  } else {
    machine.disk.flash.faults() = {.read_failure_percent = 100, .write_failure_percent = 100};
    machine.flash_has_failed = true;
  }
  co_await io::Sleep(loop_, rng_.Between(12s, 25s));
  flash.Resume();
  machine.disk.flash.faults() = {};
  co_return {};
}

Script Nemesis::RebootOnceProtected() {
  if (draining_ || std::exchange(changing_a_stream_, true)) co_return {};
  ClusterStatus promised;
  const auto is_protected = [&](const ClusterStatus& status) {
    promised = status;
    return status.is_protected;
  };
  co_await operator_.AwaitStatus("protection", is_protected);
  history_.holding = false;
  const Victims all = Present();
  const Victims spoilt = rng_.Percent(50) ? WorstCovered(promised) : Victims();
  std::vector<Disk> older;
  for (const Machine* machine : spoilt) older.push_back(machine->disk);
  co_return co_await Reboot(all, spoilt, older, promised);
}

}  // namespace sluice::sim
