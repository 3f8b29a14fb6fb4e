// The faults that destroy data.
#include "core/ledger.h"
#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

constexpr Duration kLongestHold = 100s;
// One loss of a rack may follow another as soon as that is repaired, and so come late in a hold.
constexpr Duration kLeastTimeForRepair = 50s;

}  // namespace

// Freeing a step also ends the need to repair or move it, which would hide a repair that is stuck.
Script Nemesis::WithStepsHeld(Script fault) {
  const bool loses_data = std::ranges::count(plan_.faults, Fault::kLosePastParity) > 0 ||
                          std::ranges::count(plan_.faults, Fault::kLoseVotersForGood) > 0;
  if (loses_data || history_.holding || rng_.Percent(50)) co_return co_await fault;
  report_.Count("fault: readers stop releasing");
  history_.holding = true;
  const io::Lifetime hold;
  EndHoldAfter(kLongestHold, hold);
  co_await AWhile();
  co_await fault;
  history_.holding = false;
  co_return {};
}

void Nemesis::EndHoldAfter(Duration wait, const io::Lifetime& hold) {
  loop_.After(wait, hold.Guard([this, &hold] {
    const Duration left = struck_while_protected_at_ + kLeastTimeForRepair - loop_.Now();
    if (left > 0s) return EndHoldAfter(left, hold);
    report_.Count("reached: repair waits for releases");
    checker_.CheckRepairIsStarved();
    history_.holding = false;
  }));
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
  const DiskLoss loss =
      rng_.OneOf({DiskLoss::kOlder, DiskLoss::kWhole, DiskLoss::kMemory, DiskLoss::kTorn});
  if (loss == DiskLoss::kOlder) {
    co_await AWhile();
    co_await operator_.AwaitProtection();
  }
  for (std::size_t index = 0; index < victims.size(); ++index) {
    Spoil(*victims[index], loss, std::move(older[index]));
  }
  co_await AWhile();
  for (Machine* machine : victims) cluster_.Start(*machine);
  co_return {};
}

void Nemesis::Spoil(Machine& machine, DiskLoss loss, Disk older) {
  if (machine.gone) return;
  Stop(machine, rng_.Percent(50));
  ++(loss == DiskLoss::kMemory ? machine.reboots : machine.data_losses);
  switch (loss) {
    case DiskLoss::kOlder:
      report_.Count("fault: older disk", machine.address);
      machine.disk = std::move(older);
      machine.disk.flash.faults() = machine.disk.ledger.faults() = {};
      return;
    case DiskLoss::kWhole:
      report_.Count("fault: no disk", machine.address);
      machine.disk = cluster_.BlankDisk();
      return;
    case DiskLoss::kMemory:
      report_.Count("fault: power loss, only disks left", machine.address);
      cluster_.CutPower(machine);
      return;
    case DiskLoss::kRottenCopy:
      report_.Count("fault: rotten copy of the ledger", machine.address);
      machine.disk.ledger.Corrupt();
      return;
    case DiskLoss::kTorn:
      report_.Count("fault: torn log, damaged arena", machine.address);
      machine.disk.log.TearAppends();
      for (int flips = 0; flips < 20; ++flips) {
        rng_.Pick(machine.disk.arena) ^= std::byte{4};
        ++machine.arena_flips;
      }
      return;
  }
}

// A vote moves in a few round trips, so the links are slowed for the loss to fall among them.
Script Nemesis::LoseDuringMove() {
  if (draining_ || !MayAddMachine()) co_return {};
  Machine& leaving = AnyMachine();
  const std::string host =
      rng_.Percent(70) ? leaving.host : fmt::format("host{}", cluster_.machines().size());
  co_await AddReplacement(leaving, host);
  co_await operator_.AwaitProtection();
  const bool older = rng_.Percent(25);
  const Victims victims = older ? Victims{&AnyMachine()} : OnHosts(plan_.policy.parity);
  const Disk before = victims.front()->disk;

  Link slow = plan_.link;
  slow.latency = rng_.Between(2ms, 15ms);
  for (Machine& machine : cluster_.machines()) world_.network().SetLink(machine.address, slow);
  co_await operator_.Drain(leaving.id);
  co_await io::Sleep(loop_, rng_.Between(0ms, 150ms + 16 * slow.latency));

  report_.Count("fault: loss while a vote moves");
  for (Machine* machine : victims)
    Spoil(*machine, older ? DiskLoss::kOlder : DiskLoss::kMemory, before);
  const bool kill_all = rng_.Percent(40);
  for (Machine& machine : cluster_.machines()) {
    world_.network().SetLink(machine.address, plan_.link);
    if (kill_all) Stop(machine, false);
  }
  for (std::size_t id = 0; id < cluster_.machines().size(); ++id) {
    co_await io::Sleep(loop_, rng_.Between(0ms, rng_.Percent(80) ? 20ms : 1s));
    cluster_.Start(cluster_.machines()[id]);
  }
  co_return co_await FinishDrain(leaving);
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
  const bool spare_domain = plan_.racks.empty() && plan_.nodes_per_host == 1 &&
                            plan_.nodes >= 2 * plan_.policy.parity + 2;
  if (spare_domain && rng_.Percent(50)) {
    co_await operator_.AwaitProtection();
    report_.Count("reached: protected without the lost node");
  }
  co_await AWhile();
  Machine& replacement = cluster_.Add(lost.host);
  replacement.rack = lost.rack;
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

Script Nemesis::ChooseMostVoters(Victims& victims) {
  const auto note_voters = [&](const ClusterStatus& status) {
    victims.clear();
    for (const NodeStatus& node : status.nodes) {
      if (node.voter) victims.push_back(&cluster_.machines()[node.id]);
    }
    return status.is_protected;
  };
  co_await operator_.AwaitStatus("the voters", note_voters);
  const std::size_t count = rng_.Between(victims.size() / 2 + 1, victims.size());
  while (victims.size() > count) {
    std::swap(rng_.Pick(victims), victims.back());
    victims.pop_back();
  }
  co_return {};
}

// A stream that only the victims had heard of could not be told from a new one.
bool Nemesis::AllKnowEveryStream() const {
  const auto known = [&](const StreamPlan& stream) {
    return std::ranges::all_of(cluster_.machines(), [&](const Machine& machine) {
      return !machine.node || machine.node->ledger().state().FindStream(stream.name) != nullptr;
    });
  };
  return std::ranges::all_of(plan_.streams, known);
}

// A majority of the voters lose their logs, often after committing for a while on their own.
Script Nemesis::LoseLedger() {
  if (draining_ || std::exchange(changing_a_stream_, true)) co_return {};
  Victims victims;
  co_await ChooseMostVoters(victims);
  // If every node in the cluster file came back empty, they would found a new cluster.
  const auto survives = [&](const auto& contact) {
    const Machine& machine = cluster_.machines()[contact.first];
    return machine.node && std::ranges::count(victims, &machine) == 0;
  };
  const bool listed = std::ranges::any_of(cluster_.file().Contacts(), survives);
  if (listed && AllKnowEveryStream()) co_await WipeVoters(victims);
  changing_a_stream_ = false;
  co_return {};
}

Script Nemesis::WipeVoters(Victims victims) {
  if (rng_.Percent(60)) {
    for (Machine& other : cluster_.machines()) {
      if (std::ranges::count(victims, &other) == 0) world_.network().Isolate(other.address);
    }
    co_await io::Sleep(loop_, rng_.Between(0s, 2s));
  }
  report_.Count("fault: a majority of the ledger's logs is lost");
  checker_.AllowLoss();
  checker_.AllowSalvage(true);
  const std::uint64_t era = checker_.era();
  Victims wiped;
  for (Machine* machine : victims) {
    const DiskLoss loss = rng_.OneOf({DiskLoss::kWhole, DiskLoss::kMemory});
    Spoil(*machine, loss, cluster_.BlankDisk());
    if (loss == DiskLoss::kWhole) wiped.push_back(machine);
  }
  world_.network().Heal();
  co_await AWhile();
  for (Machine* machine : victims) cluster_.Start(*machine);
  co_await AwaitSalvage(std::move(wiped));
  if (checker_.era() == era) report_.Count("reached: the votes had moved away in time");
  co_return co_await RecoverFromSalvage();
}

Script Nemesis::AwaitSalvage(Victims wiped) {
  std::set<std::string> hosts;
  for (const Machine* machine : wiped) hosts.insert(machine->host);
  bool waits = false;
  const auto over_or_waits = [&](const ClusterStatus& status) {
    // A new node that the ledger does not list may have joined in its lost entries.
    const auto is_wiped = [&](NodeId node) {
      return std::ranges::count(wiped, node, &Machine::id) > 0 ||
             std::ranges::count(status.nodes, node, &NodeStatus::id) == 0;
    };
    // As the manual says, the operator consents only to a loss that the status has named.
    waits = hosts.size() > checker_.disks_covered() && !plan_.accept_loss_after &&
            status.loss_at_stake != LossAtStake::kNothing && status.missing_nodes.size() > 1 &&
            std::ranges::all_of(status.missing_nodes, is_wiped);
    return status.has_quorum || waits;
  };
  checker_.AllowAcceptedLoss(hosts.size() > checker_.disks_covered() && plan_.accept_loss_after);
  co_await operator_.AwaitStatus("a salvage", over_or_waits);
  if (!waits) co_return {};
  report_.Count("reached: salvage waits for the operator");
  co_await AWhile();
  checker_.AllowAcceptedLoss(true);
  co_return co_await operator_.AcceptLoss();
}

Script Nemesis::RecoverFromSalvage() {
  co_await operator_.AwaitProtection();
  checker_.AllowAcceptedLoss(false);
  checker_.AllowSalvage(false);
  for (const StreamPlan& stream : plan_.streams) co_await RestartFromCheckpoint(stream);
  co_await operator_.AwaitProtection();
  co_return {};
}

}  // namespace sluice::sim
