#include "sim/cluster.h"

#include <spdlog/spdlog.h>

#include "node/replication/disk_copy.h"

namespace sluice::sim {
namespace {

using Use = FolderByPath::Use;

bool HasFolderTrouble(const Machine& machine) {
  const Paths& paths = machine.paths;
  return paths != machine.paths_at_start || machine.misses_flash ||
         paths.state == Leads::kToBareMountPoint || paths.flash == Leads::kToBareMountPoint;
}

// A process keeps hold of the folder that it started with, and so can still delete files there.
std::unique_ptr<FolderByPath> Opened(FakeDirectory& folder, const Leads& path) {
  return std::make_unique<FolderByPath>(
      folder, [&path, at_start = path](Use use, const std::string& /*file*/) {
        return at_start != Leads::kToBareMountPoint && (path == at_start || use == Use::kRemove);
      });
}

std::unique_ptr<FolderByPath> OpenState(Machine& machine) {
  const Leads& path = machine.paths.state;
  if (path != Leads::kToBareMountPoint) {
    return Opened(path == Leads::kHome ? machine.disk.ledger : machine.disk.stand_in, path);
  }
  return std::make_unique<FolderByPath>(machine.disk.pledges, [](Use use, const std::string& file) {
    return use != Use::kWrite || file != node::DiskCopy::kName;
  });
}

std::unique_ptr<FolderByPath> OpenFlash(Machine& machine) {
  Disk& disk = machine.disk;
  const Leads& path = machine.paths.flash;
  if (path == Leads::kHome) disk.flash.files().merge(disk.new_flash.files());
  if (path != Leads::kToEmptyFolder) return Opened(disk.flash, path);
  // The old folder returns beside the new one.
  return std::make_unique<FolderByPath>(
      disk.new_flash, [&path](Use use, const std::string& /*file*/) {
        return path != Leads::kToBareMountPoint || use == Use::kRemove;
      });
}

}  // namespace

Cluster::Cluster(World& world, const Plan& plan, Report& report)
    : world_(world),
      plan_(plan),
      report_(report),
      file_{.credentials = {"simulated", {std::byte{1}}}, .policy = plan.policy} {
  file_.accept_loss_after = plan.accept_loss_after;
  world.network().GiveCards(plan.cards);
  for (std::uint32_t id = 0; id < plan.nodes; ++id) {
    Machine& founder = Add(fmt::format("host{}", id / plan.nodes_per_host));
    file_.founders.push_back({founder.address, kControlPort});
    if (plan.cards > 1) file_.cards[founder.address] = world.network().CardsOf(founder.address);
    world.After(world.rng().Between(0ms, 100ms), [this, &founder] { Start(founder); });
  }
}

Cluster::~Cluster() {
  for (Machine& machine : machines_) Kill(machine);
}

Machine& Cluster::Add(std::string host) {
  const auto id = static_cast<NodeId>(machines_.size());
  Machine& machine = machines_.emplace_back(Machine{.id = id,
                                                    .address = fmt::format("n{}", id),
                                                    .host = std::move(host),
                                                    .disk = BlankDisk(),
                                                    .flash_bytes = plan_.flash_bytes,
                                                    .flash_bytes_per_s = plan_.flash_bytes_per_s});
  machine.rack = plan_.RackOf(machine.host);
  if (plan_.odd_flash && world_.rng().Percent(20)) {
    machine.flash_bytes = plan_.arena_bytes * world_.rng().OneOf({0U, 1U, 20U});
    machine.flash_bytes_per_s = plan_.arena_bytes * world_.rng().OneOf({0U, 1U});
  }
  return machine;
}

void Cluster::ListInstead(const Machine& leaving, const Machine& replacement) {
  file_.nodes = file_.Contacts();
  file_.nodes.erase(leaving.id);
  file_.nodes[replacement.id] = {replacement.address, kControlPort};
}

void Cluster::ListWithout(const Machine& leaving, const core::Overview& state) {
  file_.nodes.clear();
  for (const Machine& one : machines_) {
    if (one.id != leaving.id) file_.nodes[one.id] = {one.address, kControlPort};
  }
  file_.listed_at = {state.founding(), state.index};
}

Disk Cluster::BlankDisk() {
  return {Bytes(plan_.arena_bytes),
          FakeDirectory(FakeDirectory::Kind::kBuffered, world_.rng().Next()),
          FakeDirectory(FakeDirectory::Kind::kDirect, world_.rng().Next()),
          FakeDirectory(FakeDirectory::Kind::kBuffered, world_.rng().Next())};
}

node::NodeConfig Cluster::ConfigOf(const Machine& machine) const {
  node::Past recalled = past;
  if (machine.noted != 0) recalled = {.foundings = {machine.noted}, .last_served = machine.noted};
  recalled.on_disk = machine.noted_on_disk;
  recalled.unseen_memory = machine.unseen_memory;
  return {
      .id = machine.id,
      .cluster = file_,
      .host = machine.host,
      .rack = machine.rack,
      .boot = machine.boot,
      .control = {machine.address, kControlPort},
      .data = {machine.address, kDataPort},
      .ledger_bytes = plan_.ledger_bytes,
      .lends_to_ledger = plan_.nodes % 2 == 1,
      .flash_bytes = machine.flash_bytes,
      .flash_bytes_per_s = machine.flash_bytes_per_s,
      .log_slack_bytes = plan_.log_slack_bytes,
      .tree = plan_.tree,
      .past = recalled,
      .state_dir = machine.address + "/state",
      .disk_is_absent = machine.disk_is_absent || machine.paths.state == Leads::kToBareMountPoint,
      .flash_mark = plan_.mounts ? machine.starts : 0,
      .some_flash_is_missing = machine.misses_flash,
      .some_memory_is_missing = machine.unseen_memory != node::UnseenMemory::kNone,
      .flash_past = machine.flash_past,
      .catalogs = plan_.catalogs,
      .upkeep = plan_.upkeep,
      .cards = world_.network().CardsOf(machine.address)};
}

void Cluster::OpenFolders(Machine& machine, node::NodeIo& io) {
  machine.paths_at_start = machine.paths;
  machine.misses_flash = io.flash != nullptr && machine.paths.flash == Leads::kToEmptyFolder;
  machine.folders.clear();
  io.disk = machine.folders.emplace_back(OpenState(machine)).get();
  if (io.flash != nullptr) io.flash = machine.folders.emplace_back(OpenFlash(machine)).get();
  io.on_founded = [&machine](FoundingId founding, const GivenUpFoundings& /*given_up*/) {
    if (std::exchange(machine.noted, founding) != founding) machine.noted_on_disk = {};
  };
  io.on_flash_given_up = [&machine] { machine.misses_flash = false; };
  io.on_flash_history = [&machine](const node::FlashHistory& history) {
    if (machine.flash_bytes > 0) machine.flash_past.histories = {history};
  };
  io.folder_trouble = [&machine] {
    return node::FolderTrouble{HasFolderTrouble(machine) ? "a path leads elsewhere" : ""};
  };
}

void Cluster::Start(Machine& machine) {
  if (machine.node || machine.gone) return;
  Process& process = world_.Spawn(machine.address);
  FakeLoop& control = process.loop();
  FakeLoop& data = process.NewLoop();
  FakeLoop& repair = process.NewLoop();
  FakeLoop& flash = process.NewLoop();
  FakeLoop& disk = process.NewLoop();
  machine.process = &process;
  machine.loops = {&control, &data, &repair, &flash, &disk};
  ++machine.starts;
  machine.flash_has_failed = machine.disk.flash.faults().read_failure_percent > 0;
  spdlog::info("* start {}", machine.address);

  const auto on_removed = [this, &machine](const std::optional<Error>& /*refusal*/) {
    report_.Count("reached: node removed", machine.address);
    machine.gone = true;
    world_.After(1ms, [this, &machine] { Kill(machine); });
  };
  node::NodeIo io{.control = &control,
                  .data = {&data},
                  .repair = {&repair},
                  .arena_loops = {&repair},
                  .flash_loop = &flash,
                  .disk_loop = &disk,
                  .arena = machine.disk.arena,
                  .log = &machine.disk.log,
                  .disk = &machine.disk.ledger,
                  .flash = machine.flash_bytes > 0 ? &machine.disk.flash : nullptr,
                  .peak_rss_bytes = [] { return std::uint64_t{0}; },
                  .on_removed = on_removed};
  if (plan_.mounts) OpenFolders(machine, io);
  if (plan_.mounts || notes_disks) {
    io.on_disk_counts = [&machine](FoundingId founding, core::Landmark landmark) {
      machine.noted = founding;
      machine.noted_on_disk = landmark;
    };
  }
  auto started = node::Node::Start(ConfigOf(machine), std::move(io));
  if (!started) {
    return report_.Require(false, "{} cannot start: {}", machine.address, started.error().message);
  }
  machine.node = std::move(*started);
  process.Listen(kControlPort, control,
                 std::bind_front(&node::Node::AcceptControl, machine.node.get()));
  process.Listen(kDataPort, data, std::bind_front(&node::Node::AcceptData, machine.node.get(), 0));
}

void Cluster::Kill(Machine& machine) {
  if (!machine.node) return;
  // A process that is killed runs no destructors, so whatever they write is undone.
  Disk as_left = machine.disk;
  machine.process->Kill();
  machine.node.reset();
  machine.disk = std::move(as_left);
}

void Cluster::CutPower(Machine& machine) {
  Kill(machine);
  Disk blank = BlankDisk();
  machine.disk.arena = std::move(blank.arena);
  machine.disk.log = std::move(blank.log);
  machine.disk.pledges = std::move(blank.pledges);
  machine.disk.ledger.TearAppends();
  machine.disk.stand_in.TearAppends();
}

}  // namespace sluice::sim
