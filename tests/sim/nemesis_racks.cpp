// The faults that take a whole rack.
#include <spdlog/spdlog.h>

#include "sim/nemesis.h"

namespace sluice::sim {
namespace {

// The racks that are left may have too few hosts, or too little room.
constexpr Duration kLongestWaitForRepair = 20s;

}  // namespace

Nemesis::Victims Nemesis::InRackOf(const Machine& machine) {
  Victims victims = Present();
  std::erase_if(victims, [&](const Machine* other) { return other->rack != machine.rack; });
  return victims;
}

Nemesis::Victims Nemesis::WorstCovered(const ClusterStatus& status) {
  if (!status.is_rack_protected || rng_.Percent(20)) return OnHosts(plan_.policy.parity);
  report_.Count("fault: a whole rack is lost");
  return InRackOf(AnyMachine());
}

// It strikes as soon as the status has been given, since a repair may crowd a rack later.
Script Nemesis::LoseRack() {
  if (draining_) co_return {};
  ClusterStatus seen;
  const auto is_protected = [&](const ClusterStatus& status) {
    return (seen = status).is_protected;
  };
  co_await operator_.AwaitStatus("protection", is_protected);
  if (!seen.is_rack_protected) report_.Count("reached: only hosts are covered");
  const Victims victims = WorstCovered(seen);
  struck_while_protected_at_ = loop_.Now();
  const DiskLoss loss = rng_.OneOf({DiskLoss::kWhole, DiskLoss::kMemory});
  for (Machine* machine : victims) Spoil(*machine, loss, cluster_.BlankDisk());
  if (rng_.Percent(50))
    co_await AWhile();
  else
    co_await LoseHostsOnceProtected();
  for (Machine* machine : victims) cluster_.Start(*machine);
  if (rng_.Percent(30)) co_await LoseRack();
  co_return {};
}

Script Nemesis::LoseHostsOnceProtected() {
  ClusterStatus seen;
  const auto is_protected = [&, end = loop_.Now() +
                                      kLongestWaitForRepair](const ClusterStatus& status) {
    return (seen = status).is_protected || loop_.Now() > end;
  };
  co_await operator_.AwaitStatus("protection without a rack", is_protected);
  if (!seen.is_protected) co_return {};
  report_.Count("reached: protected without the lost rack");
  Victims victims = WorstCovered(seen);
  std::erase_if(victims, [](const Machine* machine) { return !machine->node; });
  for (Machine* machine : victims) Spoil(*machine, DiskLoss::kMemory, cluster_.BlankDisk());
  co_await AWhile();
  for (Machine* machine : victims) cluster_.Start(*machine);
  co_return {};
}

// Its switch fails, and its hosts still reach each other.
Script Nemesis::CutOffRack() {
  const Victims inside = InRackOf(AnyMachine());
  report_.Count("fault: cut off a rack", inside.front()->rack);
  std::vector<std::string> outside;
  for (const auto& rank : workload_.ranks()) outside.push_back(rank->host());
  for (const Machine* machine : Present()) {
    if (machine->rack != inside.front()->rack) outside.push_back(machine->address);
  }
  for (const Machine* machine : inside) {
    for (const std::string& address : outside) {
      world_.network().Cut(machine->address, address);
      world_.network().Cut(address, machine->address);
    }
  }
  co_await AWhile();
  spdlog::info("* heal");
  world_.network().Heal();
  co_return {};
}

}  // namespace sluice::sim
