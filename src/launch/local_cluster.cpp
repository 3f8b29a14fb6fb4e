#include "launch/local_cluster.h"

#include <arpa/inet.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <random>
#include <set>

#include <boost/algorithm/string/erase.hpp>
#include <boost/algorithm/string/trim.hpp>

#include "io/descriptor.h"
#include "launch/leftovers.h"
#include "launch/machine.h"
#include "launch/node_folder.h"
#include "launch/process.h"
#include "launch/readiness.h"
#include "launch/succession.h"
#include "node/memory_shares.h"
#include "wire/cluster_file.h"
#include "wire/settings_file.h"

namespace sluice {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(StripePolicy, data, parity, min_fragment_bytes,
                                   max_fragment_bytes)

namespace launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalOptions, nodes, memory, flash, flash_bytes_per_s, policy,
                                   threads, hosts, flash_dir, memory_dir, metrics_port, temporary)

namespace {

namespace fs = std::filesystem;

// A cluster has one of the sixteen million loopback addresses to itself, and ports below those that
// the kernel hands out. So nobody takes a node's ports while it is down.
constexpr std::uint16_t kFirstPort = 20'000;
constexpr std::uint16_t kPortsEnd = 32'768;

std::string NewLoopbackAddress() {
  std::random_device random;
  std::uniform_int_distribution<int> part(1, 254);
  return fmt::format("127.{}.{}.{}", part(random), part(random), part(random));
}

bool CanBind(const std::string& host, std::uint16_t port) {
  sockaddr_in address{.sin_family = AF_INET, .sin_port = htons(port)};
  ::inet_pton(AF_INET, host.c_str(), &address.sin_addr);
  const io::Descriptor socket(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  return ::bind(socket.get(), reinterpret_cast<sockaddr*>(&address), sizeof address) == 0;
}

// The last line, without the program's name in front.
std::string LastWords(std::string output) {
  boost::trim(output);
  return boost::erase_first_copy(output.substr(output.rfind('\n') + 1), "sluice: ");
}

const std::string& RackOf(const LocalOptions& options, NodeId node) {
  const std::size_t host = options.hosts.empty() ? node : node % options.hosts.size();
  return options.racks[host % options.racks.size()];
}

// Each node sees room for itself, and they allocate at the same moment.
Status CheckArenasFit(const LocalOptions& options, const MemoryRoom& room) {
  const auto shares = node::ShareMemory(options.memory, options.nodes);
  if (!shares || shares->arena_bytes <= room.free / options.nodes) return {};
  const std::string leftovers = NameLeftovers(options.MemoryPlace(), "");
  return Fail(Code::kTooLarge,
              "{} nodes of {} each need {} of {}, which has {} free of {}: lower --memory, enlarge "
              "that file system, or name another with --memory-dir{}{}",
              options.nodes, FormatSize(options.memory), FormatSize(shares->arena_bytes),
              Quoted(options.MemoryPlace().native()), FormatSize(room.free), FormatSize(room.total),
              leftovers.empty() ? "" : ". ", leftovers);
}

}  // namespace

Status CheckPossible(const LocalOptions& options) {
  std::vector<std::string> racks;
  for (NodeId node = 0; !options.racks.empty() && node < options.nodes; ++node)
    racks.push_back(RackOf(options, node));
  for (const std::string& rack : options.racks) {
    if (Status named = wire::CheckRackName(rack); !named) return named;
  }
  if (Status enough = wire::CheckRacks(racks, options.policy); !enough) return enough;
  return wire::CheckFounding(options.nodes, options.policy).and_then([&] {
    const std::uint64_t memory = options.memory != 0 ? options.memory : node::kMinMemoryBytes;
    return CheckMemory(memory, options.nodes, FindMemoryLimit());
  });
}

LocalCluster::LocalCluster(const fs::path& program, const fs::path& folder)
    : program_(fs::absolute(program)), folder_(fs::absolute(folder)) {}

Result<LocalCluster> LocalCluster::Create(const fs::path& program, const fs::path& folder,
                                          const LocalOptions& options, Timeout timeout,
                                          Unreleased leftovers) {
  if (const Status possible = CheckPossible(options); !possible) return Fail(possible.error());
  for (const NodeFolder& node : NodeFolder::FindAll(folder)) {
    if (node.IsHere() && !node.Pid()) continue;
    return Fail(Code::kConflict, "{} holds a cluster that {}: stop it with `sluice down`",
                Quoted(folder.native()),
                node.IsHere() ? "is running" : "has nodes on other machines");
  }
  LocalCluster cluster(program, folder);
  cluster.options_ = options;
  for (fs::path* path : {&cluster.options_.flash_dir, &cluster.options_.memory_dir}) {
    if (!path->empty()) *path = fs::absolute(*path);
  }
  if (const auto cleared = TakeDown(folder, leftovers); !cleared) return Fail(cleared.error());
  const MemoryRoom room = MemoryRoom::Of(cluster.options_.MemoryPlace());
  if (options.memory == 0) {
    cluster.options_.memory = std::min({kGiB, DefaultMemory(FindMemoryLimit(), options.nodes),
                                        MemoryThatFits(room.free / options.nodes)});
  }
  if (Status fits = CheckArenasFit(cluster.options_, room); !fits) return Fail(fits.error());
  const Status founded = cluster.Found().and_then([&] { return cluster.Up(timeout); });
  if (founded) return cluster;
  const Status undone = options.temporary ? cluster.Down() : cluster.Undo();
  if (undone || undone.error().code != Code::kConflict) return Fail(founded.error());
  return Fail(founded.error().code, "{}; {}", founded.error().message, undone.error().message);
}

// A producer may have been waiting for the cluster file.
Status LocalCluster::Undo() {
  const auto stake = Stake::OfKeyIn(folder_);
  return (stake ? Examine(*stake).Check(folder_, "run `sluice up` again") : Status())
      .and_then([&] { return StopAll(); })
      .and_then([&] { return TakeDown(folder_, Unreleased::kRefuse); })
      .map([](const auto& /*elsewhere*/) {});
}

Result<LocalCluster> LocalCluster::Open(const fs::path& program, const fs::path& folder) {
  const auto interpret = [&](const nlohmann::json& document) {
    LocalCluster cluster(program, folder);
    document.at("options").get_to(cluster.options_);
    cluster.options_.racks = document.value("racks", std::vector<std::string>());
    cluster.options_.policy.survive_rack = document.value("survive_rack", false);
    document.at("address").get_to(cluster.address_);
    document.at("ports").get_to(cluster.ports_);
    return cluster.AllotPorts().map([&] { return cluster; });
  };
  return wire::ReadJson(folder / kLocalFileName, interpret, wire::Trust::kOwn);
}

Status LocalCluster::CheckIsHere() const {
  for (std::uint32_t node = 0; node < options_.nodes; ++node) {
    if (Status here = CheckMayMoveHere(Folder(node)); !here) return here;
  }
  return {};
}

bool LocalCluster::HasDataIn(const fs::path& place) const {
  for (std::uint32_t node = 0; node < options_.nodes; ++node) {
    const NodeRecord record = Folder(node).Read().value_or(NodeRecord{});
    if (record.HasSpillFilesIn(place)) return true;
    for (const DataFolder& data : record.DataFolders()) {
      if (data.MovedTo(place)) return true;
    }
  }
  return false;
}

Status LocalCluster::Follow(const fs::path& memory_dir, const fs::path& flash_dir) {
  options_.memory_dir = memory_dir;
  options_.flash_dir = flash_dir;
  return StopAll().and_then([&] { return Save(); });
}

fs::path LocalCluster::cluster_file() const { return folder_ / kClusterFileName; }

Status LocalCluster::Up(Timeout timeout) {
  std::set<NodeId> started;
  // Looks each time, since a node that was killed just now may still have seemed to be running.
  const auto start_missing = [&]() -> Result<Awaited> {
    Awaited running = Running();
    for (std::uint32_t node = 0; node < options_.nodes; ++node) {
      if (running.contains(node) || Folder(node).WasRemoved()) continue;
      if (!started.insert(node).second) return Fail(FailedToStart(node));
      if (Status spawned = Start(node); !spawned) return Fail(spawned.error());
      running[node] =
          Pid(node).value_or(0);  // No node reports 0, so one that has ended is awaited.
    }
    return running;
  };
  return AwaitCluster(cluster_file(), start_missing, timeout);
}

Status LocalCluster::WaitUntilReady(Timeout timeout) {
  return AwaitCluster(
      cluster_file(), [&] { return Running(); }, timeout);
}

Status LocalCluster::WaitUntilJoined(NodeId started, Timeout timeout) {
  const auto with_it = [&]() -> Result<Awaited> {
    Awaited running = Running();
    if (!running.contains(started)) return Fail(FailedToStart(started));
    return running;
  };
  return AwaitCluster(cluster_file(), with_it, timeout);
}

Status LocalCluster::StopAll() {
  std::vector<pid_t> pids;
  for (const auto& [node, pid] : Running()) pids.push_back(*pid);
  return EndProcesses(pids, SIGTERM).map([&] {
    while (!children_.empty()) Reap(children_.begin()->first);
  });
}

Status LocalCluster::Down() {
  // TakeDown alone would miss a child that has not yet claimed its folder.
  return StopAll()
      .and_then([&] { return TakeDown(folder_, Unreleased::kDiscard); })
      .map([](const auto& /*elsewhere*/) {});
}

Status LocalCluster::Start(NodeId node) {
  if (node >= options_.nodes) return Fail(Code::kInvalidArgument, "there is no node {}", node);
  if (Pid(node)) return {};
  Reap(node);
  const NodeFolder folder = Folder(node);
  return folder.Create()
      .and_then([&] { return Spawn(CommandLine(node), {.errors = folder.crash_file()}); })
      .map([&](pid_t pid) { children_[node] = pid; });
}

Status LocalCluster::Kill(NodeId node) { return End(node, SIGKILL); }
Status LocalCluster::Stop(NodeId node) { return End(node, SIGTERM); }
Status LocalCluster::Pause(NodeId node) { return Signal(node, SIGSTOP); }
Status LocalCluster::Resume(NodeId node) { return Signal(node, SIGCONT); }

Status LocalCluster::Wipe(NodeId node) {
  return Kill(node).and_then([&] { return Folder(node).RemoveData(); });
}

Status LocalCluster::Restart(NodeId node) {
  return Kill(node).and_then([&] { return Start(node); });
}

Result<NodeId> LocalCluster::Add() {
  for (std::uint32_t node = 0; node < options_.nodes; ++node) {
    if (!Folder(node).WasRemoved() || Pid(node)) continue;
    const Status started = Folder(node).SetRemoved(false).and_then([&] { return Start(node); });
    return started.map([&] { return NodeId(node); });
  }
  const NodeId node = options_.nodes;
  return wire::CheckFounding(node + 1, options_.policy)
      .and_then([&] {
        ++options_.nodes;
        return AllotPorts();
      })
      .and_then([&] { return Save(); })
      .and_then([&] { return Start(node); })
      .map([&] { return node; });
}

void LocalCluster::ForgetUnborn(std::uint32_t nodes_before) {
  while (options_.nodes > nodes_before && !Pid(options_.nodes - 1)) {
    const NodeFolder last = Folder(options_.nodes - 1);
    const bool unborn = last.Read().value_or(NodeRecord{}).founding == 0;
    if (!unborn || last.Inspect().Unreleased() || !last.Remove()) break;
    --options_.nodes;
    ports_.resize(2 * std::size_t{options_.nodes});
    std::ignore = Save();
  }
}

std::optional<pid_t> LocalCluster::Pid(NodeId node) const {
  const auto child = children_.find(node);
  if (child != children_.end() && IsAlive(child->second)) return child->second;
  return Folder(node).Pid();
}

std::uint64_t LocalCluster::PeakRssBytes(NodeId node) const {
  const auto pid = Pid(node);
  return pid ? launch::PeakRssBytes(*pid) : 0;
}

std::vector<fs::path> LocalCluster::DataDirs(NodeId node) const {
  const NodeRecord record = Folder(node).Read().value_or(NodeRecord{});
  std::vector<fs::path> folders{record.memory_folder, record.flash_folder};
  std::erase(folders, fs::path());
  return folders;
}

std::string LocalCluster::Log(NodeId node) const {
  return wire::ReadText(Folder(node).log_file()).value_or("");
}

std::string LocalCluster::CrashOutput(NodeId node) const {
  return wire::ReadText(Folder(node).crash_file()).value_or("");
}

NodeFolder LocalCluster::Folder(NodeId node) const { return NodeFolder::In(folder_, node); }

Status LocalCluster::Found() {
  address_ = NewLoopbackAddress();
  return CreateFolders(folder_)
      .and_then([&] { return AllotPorts(); })
      .and_then([&] { return Save(); })  // First, or a lone cluster file would pass for `init`'s.
      .and_then([&] {
        wire::ClusterFile file{.credentials = wire::NewCredentials(),
                               .policy = options_.policy,
                               .accept_loss_after = options_.accept_loss_after};
        for (std::size_t node = 0; node < options_.nodes; ++node) {
          file.founders.push_back({address_, ports_[2 * node]});
        }
        return wire::WriteClusterFile(cluster_file(), file);
      });
}

Status LocalCluster::AllotPorts() {
  for (std::uint16_t port = ports_.empty() ? kFirstPort : ports_.back() + 1;
       ports_.size() < 2 * std::size_t{options_.nodes}; ++port) {
    if (port >= kPortsEnd) return Fail(Code::kSystem, "no port is free on {}", address_);
    if (CanBind(address_, port)) ports_.push_back(port);
  }
  return {};
}

Status LocalCluster::Save() const {
  return wire::WriteJson(folder_ / kLocalFileName,
                         {{"options", options_},
                          {"address", address_},
                          {"ports", ports_},
                          {"racks", options_.racks},
                          {"survive_rack", options_.policy.survive_rack}});
}

std::vector<std::string> LocalCluster::CommandLine(NodeId node) const {
  std::vector<std::string> command{program_, "node", "--log-to-file"};
  const auto add = [&](const char* flag, const auto& value) {
    command.insert(command.end(), {flag, fmt::to_string(value)});
  };
  add("--id", node);
  add("--cluster", cluster_file().native());
  add("--state-dir", Folder(node).path().native());
  add("--interface", address_);
  add("--control-port", ports_[2 * node]);
  add("--data-port", ports_[2 * node + 1]);
  add("--memory", options_.memory);
  add("--flash", options_.flash);
  if (options_.flash_bytes_per_s != 0) add("--flash-rate", options_.flash_bytes_per_s);
  if (options_.threads != 0) add("--threads", options_.threads);
  if (!options_.hosts.empty()) add("--host", options_.hosts[node % options_.hosts.size()]);
  if (!options_.racks.empty()) add("--rack", RackOf(options_, node));
  if (!options_.flash_dir.empty()) add("--flash-dir", options_.flash_dir.native());
  if (!options_.memory_dir.empty()) add("--memory-dir", options_.memory_dir.native());
  if (options_.metrics_port != 0) add("--metrics-port", options_.metrics_port + node);
  if (unreleased_ == Unreleased::kDiscard) command.emplace_back("--discard");
  if (options_.temporary) add("--owner", ::getpid());
  return command;
}

Awaited LocalCluster::Running() const {
  Awaited running;
  for (std::uint32_t node = 0; node < options_.nodes; ++node) {
    if (const auto pid = Pid(node)) running[node] = pid;
  }
  return running;
}

Error LocalCluster::FailedToStart(NodeId node) const {
  std::string why = LastWords(CrashOutput(node));
  std::error_code unknown;
  if (why.empty() && fs::space(folder_, unknown).available == 0) {
    why = fmt::format("the file system of {} is full", Quoted(folder_.native()));
  }
  if (why.empty()) why = "it said nothing, as when it is killed for lack of memory";
  return {Code::kSystem, fmt::format("node {} stopped as it was starting: {}", node, why)};
}

Status LocalCluster::Signal(NodeId node, int signal) const {
  const auto pid = Pid(node);
  if (pid && ::kill(*pid, signal) == 0) return {};
  return Fail(Code::kInvalidArgument, "node {} is not running", node);
}

Status LocalCluster::End(NodeId node, int signal) {
  const auto pid = Pid(node);
  const Status ended = pid ? EndProcesses({&*pid, 1}, signal) : Status();
  return ended.map([&] { Reap(node); });
}

void LocalCluster::Reap(NodeId node) {
  if (const auto child = children_.extract(node)) ::waitpid(child.mapped(), nullptr, WNOHANG);
}

}  // namespace launch
}  // namespace sluice
