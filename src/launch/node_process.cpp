#include "launch/node_process.h"

#include <spdlog/cfg/env.h>
#include <spdlog/sinks/rotating_file_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <mutex>

#include "base/text.h"
#include "io/file_size_limit.h"
#include "io/ownership.h"
#include "io/threads.h"
#include "launch/addresses.h"
#include "launch/flash_folder.h"
#include "launch/leftovers.h"
#include "launch/machine.h"
#include "launch/meeting.h"
#include "launch/node_folder.h"
#include "launch/process.h"
#include "launch/rest.h"
#include "launch/succession.h"
#include "launch/take_down.h"
#include "launch/turn.h"
#include "node/arena_file.h"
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
    Result<bool> again = Live();
    while (again.value_or(false)) {
      memory_lock_ = {};
      NodeProcess next(options_);
      again = next.ReadCluster().and_then([&] { return next.Live(); });
    }
    return again.map([](bool) {});
  }

 private:
  // From its start to its stop. True if it is then to start again.
  Result<bool> Live() {
    const auto ending = Recall()
                            .and_then([&] { return Bind(); })
                            .and_then([&] { return Meet(); })
                            .map([&] { ChooseHost(); })
                            .and_then([&] { return record_.has_moved ? ListAddress() : Status(); })
                            .and_then([&] { return OpenMemory(); })
                            .and_then([&] { return daemon_->OpenDisk(folder_.ledger_folder()); })
                            .and_then([&] { return OpenFlash(); })
                            .and_then([&] { return Serve(); });
    daemon_.reset();
    if (ending && ending->refusal) {
      std::ignore = Leave(*ending);
      return Fail(*ending->refusal);
    }
    return ending.and_then([&](const Daemon::Ending& how) { return Leave(how); }).map([&] {
      return ending->why == Daemon::Exit::kStoppedToKeep && Rest(record_.memory_folder);
    });
  }

  [[nodiscard]] bool Meets() const { return options_.Meets(); }
  [[nodiscard]] bool IsFounder() const { return options_.id < cluster_.founders.size(); }

  [[nodiscard]] std::size_t NodesHere() const {
    const auto count = std::ranges::count(cluster_.founders, record_.control.host, &Address::host);
    return std::max<std::size_t>(count, 1);
  }

  Status ReadCluster() {
    if (Meets()) {
      Status possible = wire::CheckFounding(options_.founders, options_.policy);
      if (!possible) return possible;
    }
    auto cluster = Meets() ? Meeting(options_.shared_dir, options_.run).Founded()
                           : wire::ReadOwnClusterFile(options_.cluster_file);
    if (!cluster && Meets() && IsRetryable(cluster.error().code)) return {};
    if (!cluster) return Fail(Code::kSystem, "{}", cluster.error().message);
    founded_ = cluster_ = std::move(*cluster);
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

  Status Recall() {
    return Inherit(options_, folder_, founded_).map([&](Inheritance heir) {
      record_ = std::move(heir.record);
      replaces_run_ = heir.replaces_run;
      awaits_flash_ = heir.awaits_flash;
      record_.logs_to_file |= options_.log_to_file;
      if (!Meets()) record_.cluster_file = fs::absolute(options_.cluster_file);
      stopped_before_ = record_.stopped || record_.memory_folder.empty();
    });
  }

  Status Bind() {
    Address control{.host = HostName(), .port = record_.control.port};
    if (!options_.interface.empty()) {
      const auto address = InterfaceAddress(options_.interface);
      if (!address) return Fail(address.error());
      control.host = bind_host_ = *address;
    }
    if (options_.control_port != 0) control.port = options_.control_port;
    if (IsFounder() && !Meets()) control = cluster_.founders[options_.id];
    const bool is_ipv6 = control.host.find(':') != std::string::npos;
    if (bind_host_.empty()) bind_host_ = is_ipv6 ? "::" : "0.0.0.0";
    // One that has lost its record is still sought where the file lists it. On another machine that
    // port may be taken, and then any will do.
    const wire::NodeAddresses listed = cluster_.Contacts();
    const bool sought = control.port == 0 && listed.contains(options_.id);
    auto daemon = Daemon::Bind({bind_host_, sought ? listed.at(options_.id).port : control.port});
    if (!daemon && sought) daemon = Daemon::Bind({bind_host_, 0});
    if (!daemon) return Fail(Code::kSystem, "{}", daemon.error().message);
    daemon_.emplace(std::move(*daemon));
    record_.control = {control.host, daemon_->control_port()};
    record_.networks = options_.interface.empty() ? OwnNetworks() : std::vector<std::string>();
    return {};
  }

  Status Meet() {
    if (!Meets()) return {};
    const Meeting meeting(options_.shared_dir, options_.run);
    // The earlier run keeps its record and its data until every founder has agreed to replace it.
    const bool defers = replaces_run_ && !folder_.Read().value_or(NodeRecord{}).cluster_id.empty();
    if (!defers) folder_.ForgetArrival();
    if (Status written = defers ? folder_.WriteArrival(record_) : folder_.Write(record_);
        !written) {
      return written;
    }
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
    if (!replaces_run_) return {};
    return folder_.RemoveData().and_then([&] { return folder_.Write(record_); }).map([&] {
      folder_.ForgetArrival();
    });
  }

  void ChooseHost() {
    if (!options_.interface.empty()) return;
    std::vector<Address> members;
    for (const auto& [node, address] : cluster_.Contacts()) members.push_back(address);
    record_.control.host = IsFounder() && !record_.has_moved
                               ? cluster_.founders[options_.id].host
                               : AddressTowards(members).value_or(record_.control.host);
  }

  // Once every node has moved, clients would find none.
  [[nodiscard]] Status ListAddress() const {
    const auto turn = TakeTurn(options_.shared_dir, options_.meeting_timeout);
    if (!turn) return Fail(turn.error());
    return wire::ReadOwnClusterFile(ClusterFilePath()).and_then([&](const wire::ClusterFile& now) {
      wire::NodeAddresses nodes = now.Contacts();
      const bool listed = std::exchange(nodes[options_.id], record_.control) == record_.control;
      return listed ? Status() : wire::ListNodes(ClusterFilePath(), nodes, now.listed_at);
    });
  }

  Status OpenMemory() {
    record_.cluster_id = cluster_.credentials.cluster_id;
    const Result<std::uint64_t> arena_bytes = node::ArenaBytes(record_.memory_folder);
    if (!arena_bytes) return Fail(arena_bytes.error());
    const bool kept = *arena_bytes != 0;
    const fs::path parent =
        kept ? fs::path(record_.memory_folder).parent_path() : options_.MemoryPlace();
    if (Meets()) {
      ReclaimEarlierClusters(options_.shared_dir, parent, record_.cluster_id, options_.unreleased);
    }
    const MemoryLimit limit = FindMemoryLimit();
    const MemoryRoom room = MemoryRoom::Of(parent);
    if (record_.memory == 0 && kept && options_.memory) record_.memory = *options_.memory;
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
    if (kept && *arena_bytes != shares_.arena_bytes) {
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
    // Only a node that runs can discard what it has allocated.
    if (options_.discard_on_exit) node::BlockStopSignals();
    if (kept) return OpenMemoryIn(parent);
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
    record_.signed_on = HostName();
    return Reserve(parent, DataKind::kMemory, record_.memory_folder)
        .and_then([&] { return NodeFolder(record_.memory_folder).Claim(); })
        .and_then([&](io::Descriptor lock) {
          memory_lock_ = std::move(lock);
          Wake(record_.memory_folder);  // The last process may have been killed at rest.
          return DataFolder{record_.memory_folder}.Sign(folder_.path());
        })
        .and_then([&] { return daemon_->OpenMemory(record_.memory_folder, shares_.arena_bytes); });
  }

  Status OpenFlash() {
    std::error_code unreadable;
    const bool kept = DataFolder{record_.flash_folder}.Exists() &&
                      !fs::is_empty(record_.flash_folder, unreadable);
    if (options_.flash == 0 && (kept || awaits_flash_)) {
      return Fail(Code::kConflict, "this node holds spilled data: give it its --flash again");
    }
    if (options_.flash == 0) {
      if (!DataFolder{record_.flash_folder}.Exists()) record_.flash_folder.clear();
      return {};
    }
    const fs::path parent =
        kept ? fs::path(record_.flash_folder).parent_path() : options_.FlashPlace(folder_);
    const auto replace = [this, parent](bool unlisted) { return ReplaceFlash(parent, unlisted); };
    std::optional<AwaitedFlash> awaited;
    if (awaits_flash_) {
      const auto joined = std::make_shared<std::promise<ClusterStatus>>();
      awaited = {fs::absolute(Meets() ? options_.shared_dir : options_.cluster_file),
                 record_.cluster_id, joined->get_future()};
      on_joined_ = [joined](ClusterStatus view) { joined->set_value(std::move(view)); };
    }
    return (awaits_flash_ ? Status() : Reserve(parent, DataKind::kFlash, record_.flash_folder))
        .and_then([&] { return OpenFlashFolder(record_.flash_folder, awaited, replace); })
        .map([&](std::unique_ptr<io::Directory> flash) {
          SignFlash();
          daemon_->UseFlash(std::move(flash));
        });
  }

  // Without it, `sluice clean` only says less.
  void SignFlash() const {
    const DataFolder flash{.path = record_.flash_folder, .kind = DataKind::kFlash};
    if (flash.Exists()) std::ignore = flash.Sign(folder_.path());
  }

  // Under its old name, the old folder would pass for this one if it were mounted over it. After a
  // failure the record still names the old one, which may yet come back into use.
  Result<fs::path> ReplaceFlash(const fs::path& parent, bool unlisted) {
    const std::scoped_lock lock(record_mutex_);
    const fs::path missing = parent / fs::path(record_.flash_folder).filename();
    const auto earlier =
        unlisted ? DataFolder{record_.flash_folder}.ForerunnerIn(parent) : std::nullopt;
    const fs::path path = earlier ? earlier->path : DataFolder::Renamed(missing);
    NodeRecord next = record_;
    next.flash_folder = path;
    const Status made =
        CreateFolders(parent).and_then([&] { return CreatePrivateFolder(path); }).and_then([&] {
          return folder_.Write(next);
        });
    if (!made) ::rmdir(path.c_str());
    return made.map([&] {
      record_.flash_folder = path;
      SignFlash();
      return fs::path(path);
    });
  }

  // Records a data folder before creating it, so that no crash can hide it from `sluice down`.
  Status Reserve(const fs::path& parent, DataKind kind, std::string& recorded) {
    if (fs::path(recorded).parent_path() != parent) {
      recorded = parent / DataFolder::NameFor(folder_.ClusterFolder(record_.id), record_.cluster_id,
                                              record_.id, kind);
    }
    if (io::IsForeign(recorded)) recorded = DataFolder::Renamed(recorded);
    return folder_.Write(record_).and_then([&] { return CreateFolders(parent); }).and_then([&] {
      return CreatePrivateFolder(recorded);
    });
  }

  Result<Daemon::Ending> Serve() {
    record_.stopped = record_.discarded = false;
    held_before_ = std::exchange(record_.holdings, {});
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
    config.state_dir = folder_.path();
    if (options_.accept_loss_after) config.cluster.accept_loss_after = options_.accept_loss_after;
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
                         .on_founded = std::bind_front(&NodeProcess::NoteFounding, this),
                         .on_joined = on_joined_});
  }

  [[nodiscard]] fs::path ClusterFilePath() const {
    return wire::ClusterFileIn(fs::absolute(Meets() ? options_.shared_dir : options_.cluster_file));
  }
  [[nodiscard]] bool OwnsClusterFile() const {
    return Meets() || IsLocalCluster(ClusterFilePath().parent_path());
  }
  // Beside a file from `sluice init`, each node has its own, since it may be taken down alone.
  [[nodiscard]] fs::path FoundedFile() const {
    fs::path file = wire::FoundedFileFor(ClusterFilePath());
    return OwnsClusterFile() ? file : file += fmt::format("-{}", options_.id);
  }

  // The founding that held nothing when this node last stopped, or 0. A note that cannot be removed
  // may have outlasted a later run.
  [[nodiscard]] FoundingId EndedEmpty() const {
    const fs::path note = EndedFileOf(record_);
    if (OwnsClusterFile() || ::access(note.parent_path().c_str(), W_OK) != 0) return 0;
    return wire::ReadFounding(note, record_.cluster_id);
  }
  void NoteEndedEmpty() const {
    if (OwnsClusterFile()) return;
    std::ignore = wire::WriteFounding(EndedFileOf(record_), record_.cluster_id, record_.founding);
  }

  [[nodiscard]] node::Past RecallPast() const {
    const FoundingId noted = wire::ReadFounding(FoundedFile(), record_.cluster_id);
    node::Past past{.known = OwnsClusterFile(),
                    .foundings = {record_.founding, noted},
                    .ended_empty = EndedEmpty(),
                    .has_left = record_.has_left,
                    .last_served = noted};
    past.foundings.erase(0);
    return past;
  }

  // The cluster file's folder may be read-only.
  void NoteFounding(FoundingId founding) {
    const std::scoped_lock lock(record_mutex_);
    if (!OwnsClusterFile()) {
      ::unlink(EndedFileOf(record_).c_str());
      record_.founded_file = FoundedFile();
    }
    if (std::exchange(record_.founding, founding) != founding) {
      if (Status written = folder_.Write(record_); !written) {
        spdlog::warn("{}", written.error().message);
      }
    }
    if (wire::ReadFounding(FoundedFile(), record_.cluster_id) == founding) return;
    std::ignore = wire::WriteFounding(FoundedFile(), record_.cluster_id, founding);
  }

  Status Leave(const Daemon::Ending& ending) {
    record_.removed = ending.why == Daemon::Exit::kRemoved;
    record_.has_left |= record_.removed;
    if (ending.why == Daemon::Exit::kStopped && ending.uneventful && ending.holdings.current &&
        !ending.holdings.Unreleased()) {
      NoteEndedEmpty();
    }
    if (ending.why == Daemon::Exit::kOrphaned || (record_.removed && !ending.needed)) {
      folder_.RemoveLedger();
      return folder_.Discard(record_);
    }
    if (ending.why == Daemon::Exit::kStopped && options_.discard_on_exit) {
      return folder_.Discard(record_);
    }
    if (record_.removed) {
      spdlog::warn("it was removed while steps still had parts on it, so its files are kept");
    }
    // A process that never heard from a leader has learned nothing that the last one did not know.
    record_.stopped = ending.holdings.current || stopped_before_;
    record_.holdings = ending.holdings;
    if (!ending.holdings.current) record_.holdings.Add(held_before_);
    // The folder may have been deleted or moved. Without the record, `down` is only more careful.
    const Status written = folder_.Write(record_);
    return record_.removed ? written : Status();
  }

  const NodeOptions& options_;
  NodeFolder folder_;
  NodeRecord record_;
  std::mutex record_mutex_;  // While the daemon's threads run.
  node::MemoryShares shares_;
  std::optional<wire::ClusterFile> founded_;  // Before this process started.
  wire::ClusterFile cluster_;
  bool replaces_run_ = false;
  bool awaits_flash_ = false;
  std::function<void(ClusterStatus)> on_joined_;  // Only if it does.
  bool stopped_before_ = false;                   // No earlier process has left anything untold.
  node::Holdings held_before_;
  std::string bind_host_;
  io::Descriptor memory_lock_;  // Leads `sluice down` to this process once `folder_` is deleted.
  std::optional<Daemon> daemon_;
};

}  // namespace

fs::path NodeOptions::MemoryPlace() const {
  return (fs::absolute(memory_dir.empty() ? kSharedMemory : memory_dir) / "").parent_path();
}

fs::path NodeOptions::FlashPlace(const NodeFolder& folder) const {
  return (fs::absolute(flash_dir.empty() ? folder.path() : flash_dir) / "").parent_path();
}

Status RunNode(const NodeOptions& options) {
  ::umask(S_IRWXG | S_IRWXO);
  std::signal(SIGUSR1, SIG_IGN);  // A job's warning of its time limit may reach all its steps.
  return NodeProcess(options).Run();
}

}  // namespace sluice::launch
