#include "sim/nemesis.h"

#include <spdlog/spdlog.h>

namespace sluice::sim {
namespace {

constexpr Duration kLongestHold = 100s;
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
    case Fault::kBadFlash:
      return BadFlash();
    case Fault::kBadLog:
      return Destroy(BadLog());
    case Fault::kRewind:
      return Rewind();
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
    case Fault::kLosePastParity:
      return Destroy(LosePastParity());
    case Fault::kJoin:
      return Join();
    case Fault::kDrain:
      return WithStepsHeld(Drain());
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
    if (rng_.Percent(50)) (rng_.Percent(50) ? near : far).push_back(rank->address());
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
  world_.network().SetLink(address, slow);
  co_await AWhile();
  world_.network().SetLink(address, plan_.link);
  co_return {};
}

Script Nemesis::BadFlash() {
  Machine& machine = AnyMachine();
  report_.Count("fault: failing flash", machine.address);
  machine.disk.flash.faults().read_failure_percent = rng_.OneOf({0U, 30U, 100U});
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

// The old producers run on until they are told, as those of a hung job might.
Script Nemesis::Rewind() {
  if (std::exchange(rewinding_, true)) co_return {};
  const StreamPlan& stream = rng_.Pick(plan_.streams);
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
  rewinding_ = false;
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
  draining_ = true;
  Machine& leaving = AnyMachine();
  Machine& replacement = cluster_.Add(leaving.host);
  cluster_.Start(replacement);
  co_await operator_.AwaitUp(replacement.id);
  cluster_.ListInstead(leaving, replacement);
  report_.Count("fault: drain", leaving.address);
  while (!leaving.gone) {
    co_await operator_.Drain(leaving.id);
    co_await io::Sleep(loop_, 500ms);
  }
  draining_ = false;
  co_return {};
}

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
    machine.has_lost_data = true;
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
  machine.has_lost_data = true;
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
  lost.has_lost_data = true;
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
    machine->has_lost_data = true;
    Disk blank = cluster_.BlankDisk();
    blank.log = std::move(machine->disk.log);
    machine->disk = std::move(blank);
  }
  co_await AWhile();
  for (Machine* machine : victims) cluster_.Start(*machine);
  co_return {};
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
  return rng_.Percent(75) ? AnyMachine().address : workload_.AnyRank().address();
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
