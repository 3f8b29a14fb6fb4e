#include "launch/node_process.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "base/text.h"
#include "io/file_size_limit.h"
#include "io/threads.h"
#include "launch/addresses.h"
#include "launch/leftovers.h"
#include "launch/machine.h"
#include "launch/meeting.h"
#include "launch/node_folder.h"
#include "launch/process.h"
#include "launch/turn.h"
#include "node/daemon.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;
using node::Daemon;

// One node's way from its command line to a running daemon.
class NodeProcess {
 public:
  explicit NodeProcess(const NodeOptions& options)
      : options_(options),
        folder_(Meets() ? NodeFolder::In(fs::absolute(options.shared_dir), options.id)
                        : NodeFolder(fs::absolute(options.state_dir))) {}

  Status Run() {
    if (Status read = ReadCluster(); !read) return read;
    auto lock = folder_.Claim();
    if (!lock) return Fail(lock.error());
    std::move(*lock).KeepOpenUntilExit();  // Others take a free folder for a process that is gone.
    StartLogging();
    node::PrepareProcess();
    const auto ending = Recall()
                            .and_then([&] { return Bind(); })
                            .and_then([&] { return Meet(); })
                            .map([&] { ChooseHost(); })
                            .and_then([&] { return OpenMemory(); })
                            .and_then([&] { return daemon_->OpenDisk(folder_.ledger_folder()); })
                            .and_then([&] { return OpenFlash(); })
                            .and_then([&] { return Serve(); });
    daemon_.reset();
    return ending.and_then([&](const Daemon::Ending& how) { return Leave(how); });
  }

 private:
  [[nodiscard]] bool Meets() const { return !options_.shared_dir.empty(); }
  [[nodiscard]] bool IsFounder() const { return options_.id < cluster_.founders.size(); }

  [[nodiscard]] fs::path MemoryPlace() const {
    return fs::absolute(options_.memory_dir.empty() ? kSharedMemory : options_.memory_dir);
  }

  [[nodiscard]] std::size_t NodesHere() const {
    const auto count = std::ranges::count(cluster_.founders, record_.control.host, &Address::host);
    return std::max<std::size_t>(count, 1);
  }

  Status ReadCluster() {
    if (Meets()) return wire::CheckFounding(options_.founders, options_.policy);
    auto cluster = wire::ReadClusterFile(options_.cluster_file);
    if (!cluster) return Fail(Code::kSystem, "{}", cluster.error().message);
    cluster_ = std::move(*cluster);
    return {};
  }

  void StartLogging() const {
    constexpr std::size_t kOlderFiles = 1;
    spdlog::set_default_logger(
        options_.log_to_file
            ? spdlog::rotating_logger_mt("node", folder_.log_file(), kMiB, kOlderFiles)
            : spdlog::stderr_logger_mt("node"));
    spdlog::set_pattern(fmt::format("%Y-%m-%d %T.%e node {} %l: %v", options_.id));
    spdlog::set_level(spdlog::level::warn);
    spdlog::flush_on(spdlog::level::trace);
    spdlog::cfg::load_env_levels();
  }

  // Takes over the record of this node's last process, or starts a new one.
  Status Recall() {
    const auto last = folder_.Read();
    if (!last && last.error().code != Code::kUnavailable) return Fail(last.error());
    if (last && (!Meets() || last->run == options_.run)) return Resume(*last);
    if (Status free = last ? CheckEarlierRun(*last) : CheckNobodyWrites(); !free) return free;
    record_.id = options_.id;
    record_.machine = HostName();
    record_.home = folder_.path();
    record_.run = options_.run;
    record_.founders = options_.founders;
    return folder_.IsHere() ? folder_.RemoveData() : folder_.RemoveData({});
  }

  // A node whose folder was deleted has lost its lock there, but still writes its ledger there.
  [[nodiscard]] Status CheckNobodyWrites() const {
    for (const DataFolder& memory : DataFolder::FindIn(MemoryPlace())) {
      if (memory.Signer() != folder_.path() || !NodeFolder(memory.path).Pid()) continue;
      return Fail(Code::kConflict,
                  "a node is already running in {}, which was deleted: stop it with `sluice down`",
                  Quoted(folder_.path().native()));
    }
    return {};
  }

  // After a requeue, or outside its Slurm job, the command that restarts a node names another run.
  [[nodiscard]] Status CheckEarlierRun(const NodeRecord& last) const {
    const std::string as_before =
        last.founders == 0 ? "its own command" : "--run " + Quoted(last.run);
    if (AskCluster(options_.shared_dir, last.cluster_id)) {
      return Fail(Code::kConflict,
                  "{} holds a running cluster that is not run {}: restart this node with {}, or "
                  "stop that cluster with `sluice down`",
                  Quoted(options_.shared_dir.native()), Quoted(options_.run), as_before);
    }
    if (options_.earlier_run == Unreleased::kDiscard) return {};
    node::Holdings holdings = folder_.Inspect();
    // Only a voter's files name the steps. The others' files may be going just now.
    for (const NodeFolder& peer : NodeFolder::FindAll(options_.shared_dir)) {
      const auto record = peer.Read();
      if (!record || record->cluster_id != last.cluster_id || record->id == last.id) continue;
      holdings.Add(peer.Inspect().LedgerOnly());
    }
    return CheckReleased(holdings, options_.shared_dir,
                         fmt::format("to have them back, start this node on {} with {}",
                                     Quoted(last.machine), as_before));
  }

  Status Resume(const NodeRecord& last) {
    const bool same = Meets() ? last.machine == HostName() && last.founders == options_.founders
                              : last.cluster_id == cluster_.credentials.cluster_id;
    if (!same || last.id != options_.id) {
      return Fail(Code::kConflict, "{} belongs to node {} on {}, of a cluster set up otherwise: {}",
                  Quoted(folder_.path().native()), last.id, Quoted(last.machine),
                  Meets() ? "give this run another name with --run"
                          : "choose another --state-dir, or clear it with `sluice down`");
    }
    if (const auto original = folder_.Original()) {
      return Fail(Code::kConflict,
                  "{} is a copy of {}, whose data it would take: start the node there, or delete "
                  "that folder if this one replaces it",
                  Quoted(folder_.path().native()), Quoted(original->native()));
    }
    record_ = last;
    record_.removed = false;  // It joins again, with whatever it has kept.
    record_.machine = HostName();
    record_.home = folder_.path();
    return {};
  }

  Status Bind() {
    Address control{.host = HostName(), .port = record_.control.port};
    if (!options_.interface.empty()) {
      const auto address = InterfaceAddress(options_.interface);
      if (!address) return Fail(address.error());
      control.host = bind_host_ = *address;
    }
    if (options_.control_port != 0) control.port = options_.control_port;
    if (IsFounder()) control = cluster_.founders[options_.id];
    const bool is_ipv6 = control.host.find(':') != std::string::npos;
    if (bind_host_.empty()) bind_host_ = is_ipv6 ? "::" : "0.0.0.0";
    auto daemon = Daemon::Bind({bind_host_, control.port});
    if (!daemon) return Fail(Code::kSystem, "{}", daemon.error().message);
    daemon_.emplace(std::move(*daemon));
    record_.control = {control.host, daemon_->control_port()};
    record_.networks = options_.interface.empty() ? OwnNetworks() : std::vector<std::string>();
    return {};
  }

  Status Meet() {
    if (!Meets()) return {};
    const Meeting meeting(options_.shared_dir, options_.run);
    if (Status written = folder_.Write(record_); !written) return written;
    // A node that has been in a cluster never founds another: that would discard the first's data.
    const bool returning = !record_.cluster_id.empty();
    auto cluster = returning ? meeting.Founded()
                             : meeting.Attend(options_.id, options_.founders, options_.policy,
                                              options_.meeting_timeout);
    if (returning && (!cluster || cluster->credentials.cluster_id != record_.cluster_id)) {
      return Fail(Code::kConflict,
                  "the cluster file of run {} is gone or unreadable: restore it, or start afresh "
                  "with another --run or after `sluice down`",
                  Quoted(options_.run));
    }
    if (!cluster) return Fail(cluster.error());
    if (options_.policy != StripePolicy() && options_.policy != cluster->policy) {
      return Fail(Code::kConflict,
                  "run {} was founded with other stripes ({}+{}): give the same options, or none",
                  Quoted(options_.run), cluster->policy.data, cluster->policy.parity);
    }
    cluster_ = std::move(*cluster);
    return {};
  }

  void ChooseHost() {
    if (!options_.interface.empty()) return;
    std::vector<Address> members;
    for (const auto& [node, address] : cluster_.Contacts()) members.push_back(address);
    record_.control.host = IsFounder() ? cluster_.founders[options_.id].host
                                       : AddressTowards(members).value_or(record_.control.host);
  }

  Status OpenMemory() {
    record_.cluster_id = cluster_.credentials.cluster_id;
    std::error_code unreadable;
    const std::uint64_t arena_bytes =
        fs::file_size(fs::path(record_.memory_folder) / "arena", unreadable);
    const bool kept = !record_.memory_folder.empty() && !unreadable;
    const fs::path parent = kept ? fs::path(record_.memory_folder).parent_path() : MemoryPlace();
    if (Meets()) {
      ReclaimEarlierClusters(options_.shared_dir, parent, record_.cluster_id, options_.earlier_run);
    }
    const MemoryLimit limit = FindMemoryLimit();
    const MemoryRoom room = MemoryRoom::Of(parent);
    if (record_.memory == 0) {
      record_.memory = std::min({DefaultMemory(limit, NodesHere()), MemoryThatFits(room.free),
                                 MemoryThatFits(room.total / NodesHere())});
    }
    if (kept && record_.memory != options_.memory.value_or(record_.memory)) {
      return Fail(Code::kConflict,
                  "this node holds data under --memory {}: to resize it, drain it first",
                  FormatSize(record_.memory));
    }
    record_.memory = options_.memory.value_or(record_.memory);
    if (Status fits = CheckMemory(record_.memory, 1, limit); !fits) return fits;
    const auto shares =
        node::ShareMemory(record_.memory, cluster_.founders.size(), options_.ledger_memory);
    if (!shares) return Fail(shares.error());
    shares_ = *shares;
    if (kept && arena_bytes != 0 && arena_bytes != shares_.arena_bytes) {
      return Fail(Code::kConflict,
                  "this node holds data under another --ledger-memory, or from another release: "
                  "start it as before, and drain it first");
    }
    if (io::LargestFileBytes() < shares_.arena_bytes) {
      return Fail(
          Code::kTooLarge,
          "its arena is a file of {}, and `ulimit -f` allows {}: raise that, or lower --memory",
          FormatSize(shares_.arena_bytes), FormatSize(io::LargestFileBytes()));
    }
    if (kept && arena_bytes != 0) return OpenMemoryIn(parent);
    return CheckRoom(parent, room).and_then([&] { return OpenMemoryIn(parent); });
  }

  [[nodiscard]] Status CheckRoom(const fs::path& parent, const MemoryRoom& room) const {
    const std::uint64_t needed = shares_.arena_bytes + shares_.ledger_bytes;  // The log is there.
    const bool fits = needed <= room.free;
    // The nodes of `sluice up` leave the warning to that command, so that it is given once.
    if (fits && options_.log_to_file && !Meets()) return {};
    const std::string leftovers = NameLeftovers(parent, record_.cluster_id);
    if (fits && !leftovers.empty()) spdlog::warn("{}", leftovers);
    if (fits) return {};
    return Fail(Code::kTooLarge,
                "--memory {} needs {} of {}, which has {} free of {}: lower --memory, enlarge that "
                "file system, or name another with --memory-dir{}{}",
                FormatSize(record_.memory), FormatSize(needed), Quoted(parent.native()),
                FormatSize(room.free), FormatSize(room.total), leftovers.empty() ? "" : ". ",
                leftovers);
  }

  Status OpenMemoryIn(const fs::path& parent) {
    return Reserve(parent, "memory", record_.memory_folder)
        .and_then([&] { return NodeFolder(record_.memory_folder).Claim(); })
        .and_then([&](io::Descriptor lock) {
          memory_lock_ = std::move(lock);
          return DataFolder{record_.memory_folder}.Sign(folder_.path());
        })
        .and_then([&] { return daemon_->OpenMemory(record_.memory_folder, shares_.arena_bytes); })
        .map([&] {
          // The kernel then frees it however the process ends, even by SIGKILL.
          if (options_.discard_on_exit) ::unlink((record_.memory_folder + "/arena").c_str());
        });
  }

  Status OpenFlash() {
    std::error_code unreadable;
    const bool kept = !fs::is_empty(record_.flash_folder, unreadable) && !unreadable;
    if (options_.flash == 0 && kept) {
      return Fail(Code::kConflict, "this node holds spilled data: give it its --flash again");
    }
    if (options_.flash == 0) return {};
    fs::path parent =
        options_.flash_dir.empty() ? folder_.path() : fs::absolute(options_.flash_dir);
    if (kept) parent = fs::path(record_.flash_folder).parent_path();
    return Reserve(parent, "flash", record_.flash_folder)
        .and_then([&] { return TakeTurn(record_.flash_folder, 10s); })
        .and_then([&](io::Descriptor turn) {
          flash_turn_ = std::move(turn);
          return daemon_->OpenFlash(record_.flash_folder);
        });
  }

  // Records a data folder before creating it, so that no crash can hide it from `sluice down`.
  Status Reserve(const fs::path& parent, std::string_view kind, std::string& recorded) {
    if (fs::path(recorded).parent_path() != parent) {
      recorded = parent / DataFolder::NameFor(folder_.ClusterFolder(record_.id), record_.cluster_id,
                                              record_.id, kind);
    }
    return folder_.Write(record_).and_then([&] { return CreateFolders(parent); }).and_then([&] {
      return CreatePrivateFolder(recorded);
    });
  }

  Result<Daemon::Ending> Serve() {
    record_.stopped = false;
    record_.holdings = {};
    if (Status written = folder_.Write(record_); !written) return Fail(written.error());
    node::NodeConfig config{.id = options_.id,
                            .cluster = cluster_,
                            .host = options_.host.empty() ? HostName() : options_.host,
                            .control = record_.control,
                            .data = record_.control,
                            .pid = ::getpid(),
                            .data_dirs = {record_.memory_folder},
                            .ledger_bytes = shares_.ledger_bytes,
                            .lends_to_ledger = !options_.ledger_memory,
                            .flash_bytes = options_.flash,
                            .flash_bytes_per_s = options_.flash_bytes_per_s,
                            .threads_with_scratch = node::DataThreadsFor(record_.memory)};
    config.past = RecallPast();
    if (options_.flash != 0) config.data_dirs.push_back(record_.flash_folder);
    const std::size_t threads =
        options_.threads != 0 ? options_.threads : DefaultThreads(record_.memory, NodesHere());
    return daemon_->Run(std::move(config),
                        {.data_threads = threads,
                         .data_heaps = node::DataHeapsFor(record_.memory),
                         .may_poll = HasCoresToPoll(io::UsableCores(), NodesHere()),
                         .data_bind = {bind_host_, options_.data_port},
                         .metrics_bind = {bind_host_, options_.metrics_port},
                         .owner = options_.owner,
                         .peak_rss_bytes = [] { return PeakRssBytes(::getpid()); },
                         .on_founded = std::bind_front(&NodeProcess::NoteFounding, this)});
  }

  [[nodiscard]] fs::path FoundedFile() const {
    return wire::FoundedFileFor(
        fs::absolute(Meets() ? options_.shared_dir : options_.cluster_file));
  }
  [[nodiscard]] bool OwnsClusterFile() const {
    return Meets() || IsLocalCluster(FoundedFile().parent_path());
  }

  [[nodiscard]] node::Past RecallPast() const {
    node::Past past{
        .known = OwnsClusterFile(),
        .foundings = {record_.founding, wire::ReadFounding(FoundedFile(), record_.cluster_id)},
        .has_left = record_.has_left};
    past.foundings.erase(0);
    return past;
  }

  // Only the first node in the cluster file can found. That file's folder may be read-only.
  void NoteFounding(FoundingId founding) {
    const bool first = options_.id == cluster_.Contacts().begin()->first;
    if (first && !OwnsClusterFile()) record_.founded_file = FoundedFile();
    if (std::exchange(record_.founding, founding) != founding) {
      if (Status written = folder_.Write(record_); !written) {
        spdlog::warn("{}", written.error().message);
      }
    }
    if (!first || wire::ReadFounding(FoundedFile(), record_.cluster_id) == founding) return;
    std::ignore = wire::WriteFounding(FoundedFile(), record_.cluster_id, founding);
  }

  Status Leave(const Daemon::Ending& ending) {
    record_.removed = ending.why == Daemon::Exit::kRemoved;
    record_.has_left |= record_.removed;
    const bool discards = options_.discard_on_exit || ending.why == Daemon::Exit::kOrphaned ||
                          (record_.removed && !ending.needed);
    if (record_.removed && !discards) {
      spdlog::warn("it was removed while steps still had parts on it, so its files are kept");
    }
    record_.stopped = true;
    if (!discards) record_.holdings = ending.holdings;
    // Neither waits on the other's success: a drained node's flash may have failed, and the folder
    // may have been deleted or moved. A record that is not written only makes `down` more careful.
    const Status written = folder_.Write(record_);
    const Status removed = discards ? folder_.RemoveData(record_.DataFolders()) : Status();
    return removed.and_then([&] { return record_.removed ? written : Status(); });
  }

  const NodeOptions& options_;
  NodeFolder folder_;
  NodeRecord record_;
  node::MemoryShares shares_;
  wire::ClusterFile cluster_;
  std::string bind_host_;
  io::Descriptor memory_lock_;  // Leads `sluice down` to this process once `folder_` is deleted.
  io::Descriptor flash_turn_;   // Shows `sluice clean` that the folder is in use.
  std::optional<Daemon> daemon_;
};

}  // namespace

Status RunNode(const NodeOptions& options) {
  ::umask(S_IRWXG | S_IRWXO);
  return NodeProcess(options).Run();
}

}  // namespace sluice::launch
