// Devices that are mounted late, unmounted or covered. No true folder is harmed, so only an
// accepted loss may cost a step on flash.
#include <spdlog/spdlog.h>

#include "core/ledger.h"
#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

// From a mount until the node starts again.
constexpr Duration kSoonestRestart = 600ms;
constexpr Duration kLatestRestart = 1100ms;
constexpr Duration kWatchPeriod = 50ms;

Duration UpToOneOf(Rng& rng, Duration brief, Duration middling, Duration lasting) {
  return rng.Between(0s, rng.OneOf({brief, middling, lasting}));
}

Paths AnyUnmounted(Rng& rng) {
  constexpr Leads kBare = Leads::kToBareMountPoint;
  return rng.OneOf<Paths>({{kBare, kBare},
                           {kBare, kBare},
                           {.state = kBare},
                           {.flash = kBare},
                           {.flash = Leads::kToEmptyFolder}});
}

// A salvage does without that node's folder, so its stand-in would count beside another.
bool KnowsOfADeadNode(const Machine& machine) {
  const auto is_dead = [](const core::Node& node) { return node.dead && !node.removed; };
  return machine.node && std::ranges::any_of(machine.node->ledger().state().nodes, is_dead);
}

}  // namespace

// Any number of hosts, since the ledger stays whole.
Script Nemesis::UnmountForAWhile() {
  if (destroying_ || std::exchange(unmounting_, true)) co_return {};
  ++restarting_;
  const Victims victims = OnSomeHosts();
  for (Machine* machine : victims) Unmount(*machine, AnyUnmounted(rng_));
  co_await AWhile();
  if (rng_.Percent(50)) {
    report_.Count("reached: node starts without its folders");
    for (Machine* machine : victims) StartAgain(*machine);
    co_await AWhile();
  }
  co_await MountInTurn(victims);
  --restarting_;
  unmounting_ = false;
  co_return {};
}

// Empty devices are mounted over the folders in use. The nodes bring their spill files along.
Script Nemesis::CoverFolders() {
  const Victims victims = OnSomeHosts();
  for (Machine* machine : victims) {
    report_.Count("fault: cover folders", machine->address);
    Unmount(*machine, {Leads::kToEmptyFolder, Leads::kToEmptyFolder});
  }
  co_await io::Sleep(loop_, rng_.Between(kSoonestRestart, kLatestRestart));
  for (Machine* machine : victims) {
    cluster_.Kill(*machine);
    machine->disk.ledger = cluster_.BlankDisk().ledger;
    machine->paths = {};
    cluster_.Start(*machine);
    co_await io::Sleep(loop_, rng_.Between(0ms, 200ms));
  }
  co_return {};
}

Script Nemesis::BootBeforeMounts() {
  if (draining_ || std::exchange(changing_a_stream_, true)) co_return {};
  Victims voters;
  co_await ChooseMostVoters(voters);
  LateBoot boot{.operator_accepts = !plan_.accept_loss_after && rng_.Percent(30)};
  // With no folder at all, an accepted loss would found another cluster.
  if (plan_.accept_loss_after || boot.operator_accepts || rng_.Percent(50)) {
    boot.spared = voters.front();
  }
  co_await FallBehind(boot);
  boot.may_have_stand_ins = std::ranges::none_of(cluster_.machines(), KnowsOfADeadNode);

  report_.Count("fault: hosts boot before their mounts");
  checker_.AllowSalvage(true);
  power_cut_at_ = loop_.Now();
  const std::uint64_t accepted = checker_.losses_accepted();
  do {
    co_await BootOnce(boot);
    for (Machine* machine : Present()) {
      if (rng_.Percent(30)) Mount(*machine);
    }
    co_await Watch(UpToOneOf(rng_, 1s, 1s, 5s));
  } while (checker_.losses_accepted() == accepted && rng_.Percent(35));
  for (Machine* machine : Present()) cluster_.Start(*machine);
  co_await MountInTurn(OnHosts(cluster_.machines().size()));
  for (Machine* machine : Present()) Mount(*machine);
  without_power_ = TimeWithoutPower();
  power_cut_at_.reset();

  co_await RecoverFromSalvage();
  changing_a_stream_ = false;
  co_return {};
}

// Lets a backlog leave memory. Some disks then miss what becomes of it.
Script Nemesis::FallBehind(LateBoot& boot) {
  const bool hoard = !std::exchange(history_.holding, true);
  co_await io::Sleep(loop_, rng_.Between(1s, 6s));
  if (rng_.Percent(35)) {
    boot.ahead = OnHosts(checker_.disks_covered() + 1);
    report_.Count("fault: only the disks that will be late keep up");
    for (Machine* machine : Present()) {
      if (std::ranges::count(boot.ahead, machine) > 0) continue;
      Unmount(*machine, {.state = Leads::kToBareMountPoint});
    }
    if (hoard) history_.holding = false;
    co_await io::Sleep(loop_, rng_.Between(0s, 2s));
    co_return {};
  }
  if (rng_.Percent(35)) {
    co_await operator_.AwaitProtection();
    boot.dead = OnHosts(1);
    std::erase(boot.dead, boot.spared);
    report_.Count("fault: a host is down before the others boot");
    for (Machine* machine : boot.dead) Spoil(*machine, DiskLoss::kMemory, cluster_.BlankDisk());
    co_await io::Sleep(loop_, rng_.Between(4s, 12s));
  }
  if (rng_.Percent(40)) {
    for (Machine* machine : OnSomeHosts()) Unmount(*machine, AnyUnmounted(rng_));
  }
  if (hoard) history_.holding = false;
  co_await io::Sleep(loop_, UpToOneOf(rng_, 1ms, 300ms, 2s));
  co_return {};
}

Script Nemesis::BootOnce(LateBoot& boot) {
  checker_.AllowLoss();
  checker_.ExpectEvictedStepsToLast({});
  for (Machine* machine : Present()) {
    Spoil(*machine, DiskLoss::kMemory, cluster_.BlankDisk());
    if (machine->paths.state != Leads::kToEmptyFolder || rng_.Percent(50)) machine->paths = {};
  }
  checker_.ExpectStandstill();
  ChooseLateMounts(boot);
  const bool past_parity = boot.mislaid_hosts.size() > checker_.disks_covered();
  checker_.AllowAcceptedLoss(false);
  co_await io::Sleep(loop_, rng_.Between(0s, 1s));

  if (past_parity && plan_.accept_loss_after) {
    checker_.AllowAcceptedLossFrom(loop_.Now() + *plan_.accept_loss_after);
  }
  for (Machine* machine : Present()) {
    if (std::ranges::count(boot.dead, machine) == 0 || rng_.Percent(50)) cluster_.Start(*machine);
    co_await io::Sleep(loop_, rng_.Between(0ms, rng_.Percent(90) ? 20ms : 1s));
  }
  co_await Watch(UpToOneOf(rng_, 2s, 8s, 12s));
  if (!past_parity || !checker_.StandsStill()) co_return {};
  report_.Count("reached: salvage waits for mounts");
  if (boot.operator_accepts) co_await AcceptLossOfFolders();
  co_return {};
}

void Nemesis::ChooseLateMounts(LateBoot& boot) {
  // Stand-ins that came in turn would each count, and then be hidden: more losses than are covered.
  const bool stand_ins =
      std::exchange(boot.may_have_stand_ins, false) && boot.dead.empty() && rng_.Percent(35);
  const Victims ahead = std::exchange(boot.ahead, {});
  for (Machine* machine : ahead.empty() ? OnSomeHosts() : ahead) {
    Paths paths = stand_ins ? Paths{.state = Leads::kToEmptyFolder} : AnyUnmounted(rng_);
    if (!ahead.empty() && paths.state == Leads::kHome) paths = {.state = Leads::kToBareMountPoint};
    if (machine == boot.spared) paths.state = Leads::kHome;
    if (paths.state != Leads::kHome) boot.mislaid_hosts.insert(machine->host);
    Unmount(*machine, paths);
  }
}

Script Nemesis::AcceptLossOfFolders() {
  for (Machine* machine : Present()) cluster_.Start(*machine);
  bool waits = false;
  const auto note = [&](const ClusterStatus& status) {
    const auto is_mislaid = [&](NodeId node) {
      return cluster_.machines()[node].paths.state != Leads::kHome;
    };
    waits =
        status.missing_nodes.size() > 1 && std::ranges::all_of(status.missing_nodes, is_mislaid);
    return true;
  };
  co_await Watch(1s);
  co_await operator_.AwaitStatus("what the cluster waits for", note);
  if (!waits) co_return {};
  report_.Count("reached: the operator gives up unmounted folders");
  checker_.AllowAcceptedLoss(true);
  Launch(operator_.AcceptLoss());
  const std::uint64_t accepted = checker_.losses_accepted();
  while (checker_.losses_accepted() == accepted && checker_.StandsStill()) {
    co_await Watch(kWatchPeriod);
  }
  co_return {};
}

Script Nemesis::Watch(Duration span) {
  for (const Instant end = loop_.Now() + span; loop_.Now() < end;) {
    co_await io::Sleep(loop_, std::min(kWatchPeriod, end - loop_.Now()));
    checker_.CheckStandstill();
  }
  co_return {};
}

Script Nemesis::MountInTurn(Victims victims) {
  for (Machine* machine : victims) {
    if (machine->paths == Paths()) continue;
    Mount(*machine);
    co_await Watch(rng_.Between(0ms, rng_.Percent(70) ? 20ms : 3s));
  }
  co_return co_await Watch(kLatestRestart);
}

void Nemesis::Unmount(Machine& machine, Paths paths) {
  report_.Count(machine.node ? "fault: unmount under a running node" : "fault: mount late",
                fmt::format("{}: state {}, flash {}", machine.address,
                            static_cast<int>(paths.state), static_cast<int>(paths.flash)));
  machine.paths = paths;
  machine.flash_has_failed |= machine.node && paths.flash != Leads::kHome;
}

void Nemesis::Mount(Machine& machine) {
  if (std::exchange(machine.paths, {}) == Paths()) return;
  spdlog::info("* mount on {}", machine.address);
  loop_.After(rng_.Between(kSoonestRestart, kLatestRestart), [this, &machine] {
    if (machine.paths == Paths() && machine.paths_at_start != Paths()) StartAgain(machine);
  });
}

void Nemesis::StartAgain(Machine& machine) {
  if (!machine.node) return;
  cluster_.Kill(machine);
  cluster_.Start(machine);
}

Nemesis::Victims Nemesis::OnSomeHosts() {
  const std::size_t parity = plan_.policy.parity;
  return OnHosts(rng_.OneOf({parity, parity + 1, parity + 1, rng_.Between(1, plan_.nodes + 1)}));
}

}  // namespace sluice::sim
