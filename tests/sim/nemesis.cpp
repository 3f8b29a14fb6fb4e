#include "sim/nemesis.h"

#include <spdlog/spdlog.h>

namespace sluice::sim {
namespace {

constexpr std::size_t kMaxAddedMachines = 4;

}  // namespace

Nemesis::Nemesis(const Stage& stage, Cluster& cluster, Workload& workload, Checker& checker)
    : world_(stage.world),
      rng_(stage.world.rng()),
      plan_(stage.plan),
      history_(stage.history),
      report_(stage.report),
      cluster_(cluster),
      workload_(workload),
      checker_(checker),
      loop_(stage.world.Spawn("nemesis").loop()),
      operator_(stage, loop_) {}

void Nemesis::Launch(Script script) {
  ++active_;
  scripts_.emplace_back(std::move(script)).Start([this](Ended) { --active_; });
}

Script Nemesis::Storm() {
  co_await io::Sleep(loop_, 101ms);
  if (!plan_.faults_while_founding) co_await operator_.AwaitProtection();
  const Instant end = loop_.Now() + plan_.storm;
  while (!plan_.faults.empty() && loop_.Now() < end && !workload_.Finished()) {
    // Some faults come on the heels of the last, while it is still being handled.
    co_await io::Sleep(loop_, rng_.Between(0s, rng_.Percent(25) ? 20ms : plan_.fault_gap));
    if (rng_.Percent(50)) co_await AwaitBusyMoment();
    Launch(Inject(rng_.Pick(plan_.faults)));
  }
  co_return {};
}

// Ranks are idle most of the time, and a fault finds more in the middle of a call.
Script Nemesis::AwaitBusyMoment() {
  const std::uint64_t version = history_.version;
  const Duration hop = plan_.link.latency + plan_.link.jitter + plan_.post_jitter;
  for (int looks = 0; looks < 300 && history_.version == version; ++looks) {
    co_await io::Sleep(loop_, 3 * hop);
  }
  co_await io::Sleep(loop_, rng_.Between(0s, 6 * hop));
  co_return {};
}

Script Nemesis::Inject(Fault fault) {
  switch (fault) {
    case Fault::kPause:
      return Pause(*AnyMachine().process, "fault: pause node");
    case Fault::kStallThread:
      return StallThread();
    case Fault::kIsolate:
      return Isolate();
    case Fault::kCutLinks:
      return CutLinks();
    case Fault::kResetConnections:
      return ResetConnections();
    case Fault::kSlowLink:
      return SlowLink();
    case Fault::kThrottle:
      return Throttle();
    case Fault::kBadFlash:
      return BadFlash();
    case Fault::kBadLog:
      return Destroy(BadLog());
    case Fault::kBadLedgerDisks:
      return BadLedgerDisks();
    case Fault::kRewind:
      return InTurn(Rewind());
    case Fault::kAbort:
      return InTurn(Abort());
    case Fault::kRetire:
      return InTurn(Retire());
    case Fault::kRestart:
      return Restart(OnHosts(rng_.OneOf({1U, 1U, 2U})));
    case Fault::kRestartAll:
      return Restart(OnHosts(cluster_.machines().size()));
    case Fault::kLoseDisk:
      return WithStepsHeld(Destroy(LoseDisk()));
    case Fault::kCorruptFlash:
      return Destroy(CorruptFlash());
    case Fault::kLoseNode:
      return WithStepsHeld(Destroy(LoseNode()));
    case Fault::kLoseDuringMove:
      return Destroy(LoseDuringMove());
    case Fault::kLosePastParity:
      return Destroy(LosePastParity());
    case Fault::kLoseLedger:
      return Destroy(LoseLedger());
    case Fault::kRebootMost:
      return Destroy(RebootMost());
    case Fault::kJoin:
      return Join();
    case Fault::kDrain:
      return WithStepsHeld(Drain());
    case Fault::kOutlast:
      return Outlast();
    case Fault::kUnmount:
      return UnmountForAWhile();
    case Fault::kCoverFolders:
      return Destroy(CoverFolders());
    case Fault::kBootBeforeMounts:
      return Destroy(BootBeforeMounts());
    case Fault::kLoseRack:
      return WithStepsHeld(Destroy(LoseRack()));
    case Fault::kLoseVotersForGood:
      return Destroy(LoseVotersForGood());
    case Fault::kCutOffRack:
      return CutOffRack();
    case Fault::kKillRank:
      return KillRank();
    case Fault::kPauseRank:
      return Pause(workload_.AnyRank().process(), "fault: pause rank");
  }
  Panic("every fault has a script");
}

Script Nemesis::Pause(Process& process, const char* what) {
  report_.Count(what, process.host());
  process.Pause();
  co_await AWhile();
  spdlog::info("* resume {}", process.host());
  process.Resume();
  co_return {};
}

Script Nemesis::StallThread() {
  Machine& machine = AnyMachine();
  const std::size_t thread = rng_.Below(machine.loops.size());
  FakeLoop& loop = *machine.loops[thread];
  report_.Count("fault: stall one thread", fmt::format("{} thread {}", machine.address, thread));
  loop.Pause();
  co_await AWhile();
  spdlog::info("* resume {} thread {}", machine.address, thread);
  loop.Resume();
  co_return {};
}

Script Nemesis::Isolate() {
  const std::string address = AnyAddress();
  report_.Count("fault: isolate", address);
  world_.network().Isolate(address);
  co_await AWhile();
  spdlog::info("* heal");
  world_.network().Heal();
  co_return {};
}

Script Nemesis::CutLinks() {
  std::vector<std::string> near;
  std::vector<std::string> far;
  for (const Machine& machine : cluster_.machines()) {
    if (rng_.Percent(85)) (rng_.Percent(40) ? near : far).push_back(machine.address);
  }
  for (const auto& rank : workload_.ranks()) {
    if (rng_.Percent(50)) (rng_.Percent(50) ? near : far).push_back(rank->host());
  }
  const bool one_way = rng_.Percent(50);
  report_.Count(one_way ? "fault: partition one way" : "fault: partition",
                fmt::format("{} | {}", fmt::join(near, " "), fmt::join(far, " ")));
  for (const std::string& from : near) {
    for (const std::string& to : far) {
      world_.network().Cut(from, to);
      if (!one_way) world_.network().Cut(to, from);
    }
  }
  co_await AWhile();
  spdlog::info("* heal");
  world_.network().Heal();
  co_return {};
}

Script Nemesis::ResetConnections() {
  const std::string address = AnyAddress();
  report_.Count("fault: reset connections", address);
  for (std::uint64_t left = rng_.Between(1, 10); left > 0; --left) {
    world_.network().Reset(address, 60);
    co_await io::Sleep(loop_, rng_.Between(0ms, 30ms));
  }
  co_return {};
}

Script Nemesis::SlowLink() {
  const std::string address = AnyAddress();
  report_.Count("fault: slow link", address);
  Link slow = plan_.link;
  slow.latency = rng_.Between(1ms, 200ms);
  slow.bytes_per_s = rng_.Between(100 * kKiB, 5 * kMiB);
  slow.loss_percent = rng_.OneOf({0U, 0U, 10U});
  world_.network().SetLink(address, slow);
  co_await AWhile();
  world_.network().SetLink(address, plan_.link);
  co_return {};
}

Script Nemesis::Throttle() {
  Process& process = *AnyMachine().process;
  report_.Count("fault: node runs only part of the time", process.host());
  const Duration pause = rng_.OneOf<Duration>({10ms, 50ms, 300ms});
  const Duration run = pause / rng_.OneOf({1, 20});
  for (const Instant end = loop_.Now() + rng_.Between(0s, 6s); loop_.Now() < end;) {
    process.Pause();
    co_await io::Sleep(loop_, rng_.Between(pause / 2, pause));
    process.Resume();
    co_await io::Sleep(loop_, run);
  }
  co_return {};
}

Script Nemesis::BadFlash() {
  Machine& machine = AnyMachine();
  report_.Count("fault: failing flash", machine.address);
  machine.disk.flash.faults().read_failure_percent = rng_.OneOf({0U, 30U, 100U});
  machine.flash_has_failed |= machine.disk.flash.faults().read_failure_percent > 0;
  machine.disk.flash.faults().write_failure_percent = rng_.OneOf({0U, 30U, 100U});
  co_await AWhile();
  machine.disk.flash.faults() = {};
  co_return {};
}

Script Nemesis::BadLog() {
  Machine& machine = AnyMachine();
  report_.Count("fault: failing log", machine.address);
  machine.disk.log.faults().write_failure_percent = rng_.OneOf({10U, 100U});
  co_await AWhile();
  machine.disk.log.faults() = {};
  co_return {};
}

Script Nemesis::BadLedgerDisks() {
  const Victims victims = OnHosts(rng_.Between(1, cluster_.machines().size()));
  for (Machine* machine : victims) {
    report_.Count("fault: failing disk for the ledger's copy", machine->address);
    machine->disk.ledger.faults().write_failure_percent = rng_.OneOf({30U, 100U});
  }
  co_await AWhile();
  for (Machine* machine : victims) machine->disk.ledger.faults() = {};
  co_return {};
}

Script Nemesis::Restart(Victims victims) {
  if (destroying_) co_return {};
  ++restarting_;
  const bool silently = rng_.Percent(25);
  for (Machine* machine : victims) {
    report_.Count("fault: kill node", machine->address);
    Stop(*machine, silently);
  }
  const auto up = [](const Machine& machine) { return machine.node != nullptr; };
  if (std::ranges::none_of(cluster_.machines(), up)) report_.Count("fault: kill all nodes");
  co_await AWhile();
  for (Machine* machine : victims) {
    cluster_.Start(*machine);
    co_await io::Sleep(loop_, rng_.Between(0ms, rng_.Percent(80) ? 20ms : 1s));
  }
  --restarting_;
  co_return {};
}

Script Nemesis::KillRank() {
  RankProcess& rank = workload_.AnyRank();
  report_.Count("fault: kill rank", rank.address());
  rank.Kill();
  co_await AWhile();
  rank.Start();
  co_return {};
}

Script Nemesis::Join() {
  if (!MayAddMachine()) co_return {};
  Machine& machine = cluster_.Add(fmt::format("host{}", cluster_.machines().size()));
  report_.Count("fault: join", machine.address);
  cluster_.Start(machine);
  co_return {};
}

// As in a rolling upgrade: the replacement comes first, so that every step still fits.
Script Nemesis::Drain() {
  if (draining_ || destroying_ || !MayAddMachine()) co_return {};
  Machine& leaving = AnyMachine();
  co_await AddReplacement(leaving, leaving.host);
  co_return co_await FinishDrain(leaving);
}

Script Nemesis::AddReplacement(const Machine& leaving, const std::string& host) {
  draining_ = true;
  Machine& replacement = cluster_.Add(host);
  replacement.rack = leaving.rack;
  cluster_.Start(replacement);
  co_await operator_.AwaitUp(replacement.id);
  cluster_.ListInstead(leaving, replacement);
  co_return {};
}

Script Nemesis::FinishDrain(const Machine& leaving) {
  report_.Count("fault: drain", leaving.address);
  while (!leaving.gone) {
    co_await operator_.Drain(leaving.id);
    co_await io::Sleep(loop_, 500ms);
  }
  draining_ = false;
  co_return {};
}

Nemesis::Victims Nemesis::Present() {
  Victims present;
  for (Machine& machine : cluster_.machines()) {
    if (!machine.gone) present.push_back(&machine);
  }
  return present;
}

bool Nemesis::MayAddMachine() const {
  return cluster_.machines().size() < plan_.nodes + kMaxAddedMachines;
}

// Often the leader.
Machine& Nemesis::AnyMachine() {
  Victims present;
  const bool want_leader = rng_.Percent(40);
  for (Machine& machine : cluster_.machines()) {
    if (machine.gone) continue;
    if (want_leader && machine.node && machine.node->Leading()) return machine;
    present.push_back(&machine);
  }
  return *rng_.Pick(present);
}

Nemesis::Victims Nemesis::OnHosts(std::size_t hosts) {
  if (hosts == 1 && rng_.Percent(50)) return {&AnyMachine()};
  std::set<std::string> chosen;
  for (std::size_t tries = 0; tries < 10 * hosts && chosen.size() < hosts; ++tries) {
    chosen.insert(AnyMachine().host);
  }
  Victims victims;
  for (Machine& machine : cluster_.machines()) {
    if (machine.gone || !chosen.contains(machine.host)) continue;
    victims.insert(victims.begin() + rng_.Between(0, victims.size()), &machine);
  }
  return victims;
}

std::string Nemesis::AnyAddress() {
  return rng_.Percent(75) ? AnyMachine().address : workload_.AnyRank().host();
}

void Nemesis::Stop(Machine& machine, bool silently) {
  cluster_.Kill(machine);
  if (silently) world_.PowerOff(machine.address);
}

io::Signal<bool> Nemesis::AWhile() {
  if (rng_.Percent(1)) return io::Sleep(loop_, kGiveUpAfter + 2s);
  return io::Sleep(loop_,
                   rng_.Between(0s, rng_.OneOf<Duration>({5ms, 100ms, 1s, 1s, 4s, 4s, 12s})));
}

}  // namespace sluice::sim
