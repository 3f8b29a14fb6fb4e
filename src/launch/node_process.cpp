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
#include <ranges>

#include "base/text.h"
#include "io/file_size_limit.h"
#include "io/ownership.h"
#include "io/threads.h"
#include "launch/addresses.h"
#include "launch/card_choice.h"
#include "launch/flash_folder.h"
#include "launch/folder_watch.h"
#include "launch/founding_notes.h"
#include "launch/guarded_directory.h"
#include "launch/interrupt.h"
#include "launch/ledger_directory.h"
#include "launch/leftovers.h"
#include "launch/machine.h"
#include "launch/meeting.h"
#include "launch/node_folder.h"
#include "launch/process.h"
#include "launch/readiness.h"
#include "launch/rest.h"
#include "launch/spill_files.h"
#include "launch/succession.h"
#include "launch/take_down.h"
#include "launch/task_number.h"
#include "launch/turn.h"
#include "node/arena_file.h"
#include "node/daemon.h"
#include "node/replication/boot_note.h"
#include "node/replication/disk_copy.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;
using node::Daemon;

// How long a node waits for devices on which it left nothing.
constexpr Duration kWaitForEmptyDevices = 20s;
// Whoever has deleted a node's record may be about to delete the rest.
constexpr Duration kWaitForClearing = 1s;

fs::path WithoutLastSlash(const fs::path& folder) {
  return (fs::absolute(folder) / "").parent_path();
}

// The node's own folder, which passes from one start to the next within a process.
struct Tenancy {
  HeldFolder folder;
  io::Descriptor lock;
};

// One node's way from its command line to a running daemon, and to its stop.
class NodeProcess {
 public:
  NodeProcess(const NodeOptions& options, std::optional<Tenancy>& tenancy,
              node::OpenMemoryFiles& memory_files)
      : options_(options),
        tenancy_(tenancy),
        memory_files_(memory_files),
        folder_(Meets() ? NodeFolder::In(fs::absolute(options.shared_dir), options.id)
                        : NodeFolder(WithoutLastSlash(options.state_dir))) {}

  // True if it is then to start again.
  Result<bool> Live() {
    const auto ending =
        ReadCluster()
            .and_then([&] { return Recall(); })
            .and_then([&] { return AwaitNetwork(); })
            .and_then([&] { return Bind(); })
            .and_then([&] { return Meet(); })
            .map([&] { ChooseHost(); })
            .and_then([&] { return IsListedElsewhere() ? ListAddress() : Status(); })
            .and_then([&] { return ListCards(); })
            .and_then([&] { return OpenMemory(); })
            .and_then([&] { return OpenDisk(); })
            .and_then([&] { return OpenFlash(); })
            .and_then([&] { return Serve(); });
    if (watch_) watch_->Stop();
    daemon_.reset();
    if (ending && ending->refusal) {
      std::ignore = Leave(*ending);
      return Fail(*ending->refusal);
    }
    return ending.and_then([&](const Daemon::Ending& how) { return Leave(how); }).map([&] {
      return ending->why == Daemon::Exit::kRestarting ||
             (ending->why == Daemon::Exit::kStoppedToKeep && Rest(record_.memory_folder));
    });
  }

 private:
  // False while the path of the node's folder leads elsewhere, where nothing may be written.
  [[nodiscard]] bool IsAtHome() const { return tenancy_ && tenancy_->folder.IsAtItsPath(); }

  Status Save() {
    // Release 0.1.0 would replace any run in a shared folder whose record it can read.
    if (Meets() && record_.format != 0 && IsAtHome()) folder_.HideLockFromEarlierReleases();
    if (Status written = IsAtHome() ? folder_.Write(record_) : Status(); !written) return written;
    if (!OwnsClusterFile() && !spares_notes_) WriteRecordNote(record_);
    return {};
  }

  [[nodiscard]] bool Meets() const { return options_.Meets(); }
  [[nodiscard]] bool FindsOwnAddress() const {
    return options_.interface.empty() && options_.advertise.empty();
  }
  [[nodiscard]] bool IsFounder() const { return options_.id < cluster_.founders.size(); }

  [[nodiscard]] std::string Rack() const {
    if (!options_.rack.empty()) return options_.rack;
    return options_.id < cluster_.racks.size() ? cluster_.racks[options_.id] : RackOfSlurmTask();
  }
  [[nodiscard]] Status CheckRack() const {
    if (!Rack().empty() || !(cluster_.policy.survive_rack || options_.policy.survive_rack))
      return {};
    return Fail(Code::kInvalidArgument,
                "the cluster is to survive a rack's loss, so node {} needs --rack", options_.id);
  }

  Status ReadCluster() {
    if (Meets()) {
      Status possible = wire::CheckFounding(options_.founders, options_.policy).and_then([&] {
        return CheckRack();
      });
      if (!possible) return possible;
    }
    auto cluster = Meets() ? Meeting(options_.shared_dir, options_.run).Founded()
                           : wire::ReadOwnClusterFile(options_.cluster_file);
    if (!cluster && Meets() && IsRetryable(cluster.error().code)) return {};
    if (!cluster) return Fail(Code::kSystem, "{}", cluster.error().message);
    founded_ = cluster_ = std::move(*cluster);
    return CheckRack();
  }

  void StartLogging() const {
    constexpr std::size_t kOlderFiles = 1;
    spdlog::drop("node");
    spdlog::set_default_logger(
        options_.log_to_file && tenancy_
            ? spdlog::rotating_logger_mt("node", folder_.log_file(), kMiB, kOlderFiles)
            : spdlog::stderr_logger_mt("node"));
    spdlog::set_pattern(fmt::format("%Y-%m-%d %T.%e node {} %l: %v", options_.id));
    spdlog::set_level(spdlog::level::warn);
    spdlog::flush_on(spdlog::level::trace);
    spdlog::cfg::load_env_levels();
  }

  Status Claim() {
    if (IsAtHome()) return {};
    tenancy_.reset();
    return folder_.Claim().map([&](io::Descriptor lock) {
      tenancy_ = Tenancy{HeldFolder(folder_.path()), std::move(lock)};
    });
  }

  Status Recall() {
    const auto unmounted = InheritIfUnmounted(options_, folder_, founded_);
    if (unmounted) tenancy_.reset();
    if (Status claimed = unmounted ? Status() : Claim(); !claimed) return claimed;
    StartLogging();
    auto heir = unmounted ? *unmounted : Inherit(options_, folder_, founded_);
    if (!heir) return Fail(heir.error());
    if (tenancy_) folder_.ForgetForwarding();
    record_ = std::move(heir->record);
    replaces_run_ = heir->replaces_run;
    record_.logs_to_file |= options_.log_to_file;
    if (!Meets()) record_.cluster_file = fs::absolute(options_.cluster_file);
    stopped_before_ = record_.stopped || record_.memory_folder.empty();
    NoteMissingMemory();
    unseen_memory_ = FindUnseenMemory();
    spares_notes_ = options_.unreleased == Unreleased::kRefuse && LastServedFromAnotherFolder();
    return {};
  }

  // Also when its own memory is back, since steps may have been put into what stood in for that.
  void NoteMissingMemory() {
    const bool discards = record_.discarded || options_.unreleased == Unreleased::kDiscard;
    if (discards) record_.memory_site = {};
    if (discards || record_.misses_memory_of != node::BootId()) record_.misses_memory_of.clear();
    if (record_.memory_site.IsHiddenFrom(record_.memory_folder))
      record_.misses_memory_of = record_.memory_site.boot;
  }

  // A folder that was moved brings its note along, and one that has only stood in has none.
  [[nodiscard]] node::UnseenMemory FindUnseenMemory() const {
    if (!record_.memory_site.IsHiddenFrom(record_.memory_folder) ||
        ReadMemoryNote(record_.memory_folder)) {
      return node::UnseenMemory::kNone;
    }
    return record_.stopped ? node::UnseenMemory::kAfterStop : node::UnseenMemory::kAfterCrash;
  }

  [[nodiscard]] bool LastServedFromAnotherFolder() const {
    if (Meets() || record_.folder_id == 0) return false;
    const auto note = ReadRecordNote(record_.cluster_file, record_.id);
    return note && note->cluster_id == record_.cluster_id && note->folder_id != 0 &&
           note->folder_id != record_.folder_id;
  }

  // It would otherwise list itself under a name that leads nowhere.
  [[nodiscard]] Status AwaitNetwork() const {
    const wire::NodeAddresses listed = cluster_.Contacts();
    if (!FindsOwnAddress() || (IsFounder() && !Meets()) || !founded_) return {};
    const Address last = listed.contains(options_.id) ? listed.at(options_.id) : record_.control;
    const auto members = std::views::values(listed);
    bool has_warned = false;
    return Retry(options_.meeting_timeout, [&] {
      Status reached = CheckMayBeReached(last.host, std::vector(members.begin(), members.end()));
      if (!reached && !std::exchange(has_warned, true)) spdlog::warn("{}", reached.error().message);
      return reached;
    });
  }

  Status Bind() {
    Address control{.host = HostName(), .port = record_.control.port};
    const std::vector<io::OwnCard> own = io::FindOwnCards();
    auto cards = options_.interface.empty() ? FoundCards(own, record_.cards)
                                            : GivenCards(options_.interface, own);
    if (!cards) return Fail(cards.error());
    cards_ = std::move(*cards);
    record_.cards = cards_.size() > 1 ? cards_ : std::vector<Card>();
    std::vector<std::string> other_hosts;
    if (!options_.interface.empty()) {
      control.host = bind_host_ = cards_.front().host;
      for (const Card& card : std::views::drop(cards_, 1)) other_hosts.push_back(card.host);
    }
    if (!options_.advertise.empty()) control.host = options_.advertise;
    if (options_.control_port != 0) control.port = options_.control_port;
    const bool is_fixed = IsFounder() && !Meets();
    if (is_fixed) control = cluster_.founders[options_.id];
    if (!options_.interface.empty() && IsAnotherAddressOf(cards_, control.host, own))
      other_hosts.push_back(control.host);
    const bool is_ipv6 = control.host.find(':') != std::string::npos;
    if (bind_host_.empty()) bind_host_ = is_ipv6 ? "::" : "0.0.0.0";
    // One that has lost its record is still sought where the file lists it.
    const wire::NodeAddresses listed = cluster_.Contacts();
    if (control.port == 0 && listed.contains(options_.id))
      control.port = listed.at(options_.id).port;
    auto daemon = Daemon::Bind({bind_host_, control.port}, other_hosts);
    // Another program may have drawn a port that nobody has given it, and then any will do.
    if (!daemon && options_.control_port == 0 && !is_fixed)
      daemon = Daemon::Bind({bind_host_, 0}, other_hosts);
    if (!daemon) return Fail(Code::kSystem, "{}", daemon.error().message);
    daemon_.emplace(std::move(*daemon));
    record_.control = {control.host, daemon_->control_port()};
    record_.networks = FindsOwnAddress() ? OwnNetworks() : std::vector<std::string>();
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
    if (Status placed = CheckRack(); !placed || !replaces_run_) return placed;
    return folder_.RemoveData().and_then([&] { return folder_.Write(record_); }).map([&] {
      folder_.ForgetArrival();
    });
  }

  void ChooseHost() {
    const wire::NodeAddresses listed = cluster_.Contacts();
    if (FindsOwnAddress()) {
      const auto own = listed.find(options_.id);
      const std::string known = !IsFounder() || record_.has_moved ? ""
                                : Meets() && own != listed.end()
                                    ? own->second.host
                                    : cluster_.founders[options_.id].host;
      const auto addresses = std::views::values(listed);
      const std::vector members(addresses.begin(), addresses.end());
      const bool is_unreachable =
          Meets() && (IsForeignAddress(known) || IsLoopbackAmong(known, members));
      record_.control.host = known.empty() || is_unreachable
                                 ? AddressTowards(members).value_or(record_.control.host)
                                 : known;
    }
    nodes_here_ = std::max<std::size_t>(1, CountHere(cluster_.founders, record_.control.host));
  }

  // Its own name may lead to loopback here, and then the others' show which network is meant.
  [[nodiscard]] std::vector<Card> OfferedCards() const {
    if (!options_.interface.empty()) {
      return cards_.size() > 1 || AddressTowards({&record_.control, 1}) ? cards_
                                                                        : std::vector<Card>();
    }
    if (cards_.empty() || !IsOwnHost(record_.control.host)) return {};
    const std::array sought{record_.control, cluster_.founders.front(), cluster_.founders.back()};
    return NoSlowerThan(AddressTowards(sought).value_or(""), cards_);
  }

  [[nodiscard]] Status ListCards() const {
    if (!Meets() || std::ranges::is_permutation(cluster_.CardsAt(record_.control), record_.cards)) {
      return {};
    }
    const auto turn = TakeTurn(options_.shared_dir, options_.meeting_timeout);
    if (!turn) return Fail(turn.error());
    return wire::ListCards(ClusterFilePath(), record_.control.host, record_.cards);
  }

  [[nodiscard]] bool IsListedElsewhere() const {
    const wire::NodeAddresses listed = cluster_.Contacts();
    const auto own = listed.find(options_.id);
    return record_.has_moved || (Meets() && own != listed.end() && own->second != record_.control);
  }

  // Once every node has moved, clients would find none. Of nodes that move together, each learns
  // here where those before it are.
  [[nodiscard]] Status ListAddress() {
    const auto turn = TakeTurn(options_.shared_dir, options_.meeting_timeout);
    if (!turn) return Fail(turn.error());
    return wire::ReadOwnClusterFile(ClusterFilePath()).and_then([&](const wire::ClusterFile& now) {
      wire::NodeAddresses& nodes = cluster_.nodes = now.Contacts();
      cluster_.listed_at = now.listed_at;
      const bool listed = std::exchange(nodes[options_.id], record_.control) == record_.control;
      return listed ? Status() : wire::ListNodes(ClusterFilePath(), nodes, now.listed_at);
    });
  }

  Status OpenMemory() {
    record_.cluster_id = cluster_.credentials.cluster_id;
    const Result<std::uint64_t> arena_bytes =
        memory_files_.arena ? Result<std::uint64_t>(::lseek(memory_files_.arena.get(), 0, SEEK_END))
                            : node::ArenaBytes(record_.memory_folder);
    if (!arena_bytes) return Fail(arena_bytes.error());
    const bool kept = *arena_bytes != 0;
    kept_memory_ = kept;
    const fs::path parent =
        kept ? fs::path(record_.memory_folder).parent_path() : options_.MemoryPlace();
    if (Meets()) {
      ReclaimEarlierClusters(options_.shared_dir, parent, record_.cluster_id, options_.unreleased);
    }
    const MemoryLimit limit = FindMemoryLimit();
    const MemoryRoom room = MemoryRoom::Of(parent);
    if (record_.memory == 0 && kept && options_.memory) record_.memory = *options_.memory;
    if (record_.memory == 0) {
      record_.memory = std::min({DefaultMemory(limit, nodes_here_), MemoryThatFits(room.free),
                                 MemoryThatFits(room.total / nodes_here_)});
    }
    if (kept && record_.memory != options_.memory.value_or(record_.memory)) {
      return Fail(Code::kConflict,
                  "this node holds data under --memory {}: to resize it, drain it first",
                  FormatSize(record_.memory));
    }
    record_.memory = options_.memory.value_or(record_.memory);
    if (Status fits = CheckMemory(record_.memory, 1, limit); !fits) return fits;
    const std::size_t founders = cluster_.founders.size();
    const auto shares = kept ? node::SharesAround(*arena_bytes, record_.memory, founders)
                             : node::ShareMemory(record_.memory, founders);
    if (!shares) return Fail(shares.error());
    shares_ = *shares;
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
    return ReserveMemory(parent)
        .and_then([&] { return NodeFolder(record_.memory_folder).Claim(); })
        .and_then([&](io::Descriptor lock) {
          memory_lock_ = std::move(lock);
          Wake(record_.memory_folder);  // The last process may have been killed at rest.
          return DataFolder{record_.memory_folder}.Sign(folder_.path(), record_.signed_on);
        })
        .and_then(
            [&] { return daemon_->OpenMemory(record_.memory_folder, shares_, memory_files_); });
  }

  // Records the folder before creating it, so that no crash can hide it from `sluice down`.
  Status ReserveMemory(const fs::path& parent) {
    std::string& recorded = record_.memory_folder;
    if (fs::path(recorded).parent_path() != parent) {
      recorded = parent / DataFolder::NameFor(folder_.ClusterFolder(record_.id), record_.cluster_id,
                                              record_.id, DataKind::kMemory);
    }
    if (io::IsForeign(recorded)) recorded = DataFolder::Renamed(recorded);
    return Save().and_then([&] { return CreateFolders(parent); }).and_then([&] {
      return CreatePrivateFolder(recorded);
    });
  }

  // A node without its folder can still make promises that last as long as its memory. But it keeps
  // no copy of the ledger there, which would count as one on disk.
  Status OpenDisk() {
    const auto guard = [this](const std::string& name) -> Status {
      if (tenancy_ ? IsAtHome() : name != node::DiskCopy::kName) return {};
      return Fail(Code::kSystem, "{} does not lead to its folder", Quoted(folder_.path().native()));
    };
    const fs::path path =
        tenancy_ ? folder_.ledger_folder() : fs::path(record_.memory_folder) / "pledges";
    return io::OpenDirectory(path, io::Caching::kBuffered).map([&](auto disk) {
      auto directory = std::make_unique<LedgerDirectory>(std::move(disk), guard);
      disk_ = directory.get();
      daemon_->UseDisk(std::move(directory));
    });
  }

  Status OpenFlash() {
    const DataFolder last{record_.flash_folder};
    const bool kept = last.Exists() && !last.IsEmpty();
    if (options_.flash == 0 && kept) {
      return Fail(Code::kConflict, "this node holds spilled data: give it its --flash again");
    }
    if (options_.flash == 0) {
      record_.missing_flash.clear();
      if (!last.Exists()) record_.flash_folder.clear();
      return {};
    }
    flash_place_ = ChooseFlashPlace();
    if (record_.discarded && tenancy_) {
      record_.missing_flash.clear();
      if (!record_.LacksFlashDevice()) record_.flash_folder.clear();
    }
    return (tenancy_ ? GatherFlash(record_, flash_place_, options_.unreleased) : Status())
        .and_then([&] { return OpenFlashFolder(record_); })
        .map([&](std::unique_ptr<GuardedDirectory> flash) {
          has_flash_folder_ = record_.FindsItsFlash();
          SignFlash();
          flash_ = flash.get();
          daemon_->UseFlash(std::move(flash));
        });
  }

  // Without --flash-dir, spill files stay where most of them are, even if those came late.
  [[nodiscard]] fs::path ChooseFlashPlace() const {
    const auto files = [](const DataFolder& folder) { return CountSpillFiles(folder.path); };
    const std::vector<DataFolder> found = record_.FindFlash({});
    const auto fullest = std::ranges::max_element(found, {}, files);
    const bool stays = options_.flash_dir.empty() && fullest != found.end() && files(*fullest) > 0;
    return stays ? fullest->path.parent_path() : options_.FlashPlace(folder_);
  }

  // Without it, `sluice clean` only says less.
  void SignFlash() const {
    const DataFolder flash{.path = record_.flash_folder, .kind = DataKind::kFlash};
    if (flash.Exists()) std::ignore = flash.Sign(folder_.path(), record_.signed_on);
  }

  void RenameFlash() {
    const std::scoped_lock lock(record_mutex_);
    const fs::path path = record_.NameNewFlash(flash_place_);
    auto opened = Daemon::OpenFlash(path);
    if (!opened) return void(::rmdir(path.c_str()));
    record_.flash_folder = path;
    SaveOrWarn();
    SignFlash();
    std::ignore = flash_note_.Write(path);
    flash_->Replace(std::move(*opened));
  }

  // Each folder has its number before any other file does, so no crash can disown it. A full disk
  // keeps the old one.
  void CountStart() {
    if (has_flash_folder_) {
      FlashNote found = FlashNote::In(record_.flash_folder);
      found.starts = std::max(record_.flash_starts, found.starts) + 1;
      flash_note_.Change([&](FlashNote& note) { note = found; });
      if (flash_note_.Write(record_.flash_folder)) record_.flash_starts = found.starts;
      record_.flash_mark = flash_mark_;
    }
    const std::uint64_t before = record_.starts;
    if (IsAtHome()) ++record_.starts;
    if (!Save()) record_.starts = before;
    if (!spares_notes_) Notes().NoteStarts(record_.starts);
  }

  Result<Daemon::Ending> Serve() {
    record_.stopped = record_.discarded = false;
    if (record_.left_nothing)
      empty_devices_due_ = std::chrono::steady_clock::now() + kWaitForEmptyDevices;
    held_before_ = std::exchange(record_.holdings, {});
    if (Status written = Save(); !written) return Fail(written.error());
    CountStart();
    node::NodeConfig config{.id = options_.id,
                            .cluster = cluster_,
                            .host = options_.host.empty() ? HostName() : options_.host,
                            .rack = Rack(),
                            .control = record_.control,
                            .data = record_.control,
                            .pid = ::getpid(),
                            .data_dirs = {record_.memory_folder},
                            .ledger_bytes = shares_.ledger_bytes,
                            .flash_bytes = options_.flash,
                            .flash_bytes_per_s = options_.flash_bytes_per_s,
                            .threads_with_scratch = node::DataThreadsFor(record_.memory)};
    config.past = Notes().Recall(record_, options_.run);
    config.past.unlisted = Notes().Unlisted(cluster_.Contacts());
    config.past.unseen_memory = unseen_memory_;
    config.can_note_folder = config.past.would_recall || record_.moved_in_running;
    if (has_flash_folder_)
      config.flash_past = {flash_note_.Get().histories, NewestSpilled(record_.flash_folder)};
    config.state_dir = folder_.path();
    config.cards = OfferedCards();
    if (options_.accept_loss_after) config.cluster.accept_loss_after = options_.accept_loss_after;
    config.disk_is_absent = !tenancy_;
    if (tenancy_ && has_flash_folder_ && ShareFileSystem(record_.flash_folder, folder_.path()))
      disk_->KeepRoomIn(folder_.ledger_folder());
    if (const auto boot = node::BootId(); boot && options_.host.empty()) {
      config.boot = ChecksumOf(std::as_bytes(std::span(*boot)));
      config.addresses = NumbersOfHost(
          record_.control, std::array{cluster_.founders.front(), cluster_.founders.back()});
    }
    if (tenancy_ && io::MayNotOutlastReboot(folder_.path()))
      config.folder_in_memory = folder_.path();
    if (has_flash_folder_ && io::MayNotOutlastReboot(record_.flash_folder))
      config.folder_in_memory = flash_place_;
    config.flash_mark = flash_mark_;
    config.some_flash_is_missing = !record_.missing_flash.empty();
    config.some_memory_is_missing = !record_.misses_memory_of.empty();
    if (options_.flash != 0) config.data_dirs.push_back(record_.flash_folder);
    const std::size_t threads =
        options_.threads != 0 ? options_.threads : DefaultThreads(record_.memory, nodes_here_);
    if (const std::size_t all = ::sysconf(_SC_NPROCESSORS_CONF);
        options_.threads == 0 && IsShortOfCores(record_.memory, io::UsableCores(), all)) {
      spdlog::warn(
          "it may use only {} of this host's {} cores, which limits its speed: ask its launcher "
          "for "
          "more, as with `srun --cpus-per-task`. Giving --threads silences this",
          io::UsableCores(), all);
    }
    watch_.emplace(
        FolderWatch::Paths{
            folder_, tenancy_ ? &tenancy_->folder : nullptr, flash_place_, ClusterFilePath(),
            [this] { return daemon_ ? daemon_->arena_place() : node::ArenaPlace::kInPlace; },
            &flash_note_},
        [this] {
          const std::scoped_lock lock(record_mutex_);
          GiveUpEmptyDevicesIfDue();
          RestoreRecordIfDue();
          NoteHolder();
          return record_;
        },
        [this] { RenameFlash(); });
    if (Status started = watch_->Start(); !started) return Fail(started.error());
    return daemon_->Run(
        std::move(config),
        {.memory = record_.memory,
         .data_threads = threads,
         .data_heaps = node::DataHeapsFor(record_.memory),
         .may_poll = HasCoresToPoll(io::UsableCores(), nodes_here_),
         .data_bind = {bind_host_, options_.data_port},
         .metrics_bind = {bind_host_, options_.metrics_port},
         .owner = options_.owner,
         .peak_rss_bytes = [] { return PeakRssBytes(::getpid()); },
         .list_spares = std::bind_front(&NodeProcess::ListSpares, this),
         .on_founded = std::bind_front(&NodeProcess::NoteFounding, this),
         .on_disk_counts = std::bind_front(&FoundingNotes::NoteLandmark, Notes()),
         .on_flash_given_up = [this] { ForgetMissingFlash(); },
         .on_memory_given_up = [this] { ForgetMissingMemory(); },
         .on_flash_history =
             [this](const node::FlashHistory& history) {
               flash_note_.Change([&](FlashNote& note) { note.histories = {history}; });
             },
         .folder_trouble = [this] { return watch_->Trouble(); },
         .wants_restart = [this] { return watch_->WantsRestart(); },
         .keeps_deleted_arena = std::bind_front(&NodeProcess::KeepDeletedArena, this)});
  }

  void ListSpares(const wire::SpareContacts& spares) const {
    const fs::path file = options_.Meets() ? options_.shared_dir : options_.cluster_file;
    if (const Status listed = wire::ListSpares(file, cluster_.credentials.cluster_id, spares);
        !listed) {
      spdlog::error(
          "one fault could take every node that the cluster file lists, and it cannot add the "
          "others, so add some by hand: {}",
          listed.error().message);
    }
  }

  // Whoever has deleted the cluster file too was clearing up.
  bool KeepDeletedArena(Daemon::Exit why) {
    std::error_code absent;
    const bool discards = why == Daemon::Exit::kOrphaned ||
                          (why == Daemon::Exit::kStopped && options_.discard_on_exit) ||
                          (!IsAtHome() && !fs::exists(ClusterFilePath(), absent));
    if (discards) return false;
    const std::scoped_lock lock(record_mutex_);
    const Status made = RemakeMemoryFolder(record_);
    if (!made) spdlog::error("its memory is lost: {}", made.error().message);
    return made.has_value();
  }

  [[nodiscard]] fs::path ClusterFilePath() const {
    return wire::ClusterFileIn(fs::absolute(Meets() ? options_.shared_dir : options_.cluster_file));
  }
  [[nodiscard]] bool OwnsClusterFile() const {
    return Meets() || IsLocalCluster(ClusterFilePath().parent_path());
  }
  [[nodiscard]] FoundingNotes Notes() const {
    return {ClusterFilePath(), OwnsClusterFile(), record_};
  }

  void NoteFounding(FoundingId founding, const GivenUpFoundings& given_up) {
    const std::scoped_lock lock(record_mutex_);
    const FoundingNotes notes = Notes();
    const node::Past past = notes.Recall(record_, options_.run);
    record_.succeeded.insert(past.foundings.begin(), past.foundings.end());
    record_.succeeded.erase(founding);
    record_.unrelated = record_.succeeded;
    for (const auto& [earlier, at] : given_up) record_.unrelated.erase(earlier);
    if (has_flash_folder_ && flash_note_.Get().founding != founding) {
      flash_note_.Change([&](FlashNote& note) { note.founding = founding; });
      if (record_.FindsItsFlash()) flash_note_.WriteChanges(record_.flash_folder);
    }
    if (record_.unrelated.contains(record_.founding)) DisownAbsentFlash();
    // The cluster has gone on without this node's device, so it makes a new folder.
    const bool first_was_given_up = record_.founding == 0 && !given_up.empty();
    if (!tenancy_ && (record_.succeeded.contains(record_.founding) || first_was_given_up)) {
      if (record_.flash_mount == record_.home_mount) record_.flash_mount.clear();
      record_.home_mount.clear();
    }
    record_.founding = founding;
    record_.left_nothing = spares_notes_ = false;
    record_.format = kRecordFormat;
    has_served_ = true;
    record_.memory_site =
        options_.discard_on_exit ? MemorySite() : MemorySite::Of(record_.memory_folder);
    // Its host has rebooted in a cluster that goes on, so this is no new job.
    if (!kept_memory_) empty_devices_due_.reset();
    if (record_.folder_id == 0) record_.folder_id = RandomId();
    if (!OwnsClusterFile()) record_.founded_file = notes.founded_file();
    SaveOrWarn();
    WriteMemoryNote(record_);
    notes.NoteServing(founding, options_.run);
    notes.NoteStarts(record_.starts);
  }

  // It is of a founding that this ledger knows nothing of, and keeps its files if it returns.
  void DisownAbsentFlash() {
    record_.missing_flash.clear();
    if (flash_ != nullptr && !has_flash_folder_)
      record_.flash_folder = record_.NameNewFlash(flash_place_);
  }

  // They may have been mounted for the last job only. The watch then makes new folders.
  void GiveUpEmptyDevicesIfDue() {
    if (!empty_devices_due_ || std::chrono::steady_clock::now() < *empty_devices_due_) return;
    empty_devices_due_.reset();
    // An older copy beneath the mount point would bring back steps that were released since.
    const bool hides_copy = folder_.IsUnmounted(record_) &&
                            folder_.Read().value_or(NodeRecord{}).founding == record_.founding;
    if (!tenancy_ && hides_copy) folder_.SetLedgerAside(record_.founding);
    if (!record_.FindsItsFlash()) record_.flash_mount.clear();
    if (!tenancy_) record_.home_mount.clear();
  }

  void RestoreRecordIfDue() {
    const Instant now = std::chrono::steady_clock::now();
    if (!IsAtHome() || !folder_.LacksOnlyItsRecord()) return record_due_.reset();
    if (now < record_due_.emplace(record_due_.value_or(now + kWaitForClearing))) return;
    record_due_.reset();
    SaveOrWarn();
  }

  void ForgetMissingFlash() {
    const std::scoped_lock lock(record_mutex_);
    record_.missing_flash.clear();
    SaveOrWarn();
  }

  void ForgetMissingMemory() {
    const std::scoped_lock lock(record_mutex_);
    record_.misses_memory_of.clear();
    SaveOrWarn();
  }

  // Until it has served, the record is of an earlier process's arena.
  void NoteHolder() {
    if (!has_served_) return;
    const std::string holder = node::HolderOfArena(record_.memory_folder);
    if (std::exchange(record_.memory_site.holder, holder) != holder) SaveOrWarn();
  }

  void SaveOrWarn() {
    if (const Status written = Save(); !written) spdlog::warn("{}", written.error().message);
  }

  Status Discard() const {
    return IsAtHome() ? folder_.Discard(record_) : RemoveAll(record_.DataFolders());
  }

  Status Leave(const Daemon::Ending& ending) {
    record_.removed = ending.why == Daemon::Exit::kRemoved;
    record_.has_left |= record_.removed;
    if (ending.why == Daemon::Exit::kStopped && ending.uneventful && ending.holdings.current) {
      const bool unreleased = ending.holdings.Unreleased();
      if (!unreleased || options_.discard_on_exit) {
        record_.left_nothing = !ending.needs_disks || options_.discard_on_exit;
        Notes().NoteEnd({record_.founding, unreleased});
        if (!OwnsClusterFile()) WriteRecordNote(record_);
      }
    }
    const bool is_over =
        ending.why == Daemon::Exit::kOrphaned || (record_.removed && !ending.needed);
    if (is_over && IsAtHome()) folder_.RemoveLedger();
    if (is_over && record_.removed && has_served_) Notes().NoteDelisted();
    if (is_over || (ending.why == Daemon::Exit::kStopped && options_.discard_on_exit)) {
      return Discard();
    }
    if (ending.why == Daemon::Exit::kRestarting) {
      spdlog::warn("it starts again, to go on from the folders that its paths now lead to");
    }
    if (const Status finished = watch_->Finish(); !finished) {
      spdlog::error("it could not bring its files along: {}", finished.error().message);
    }
    if (record_.removed) {
      spdlog::warn("it was removed while steps still had parts on it, so its files are kept");
    }
    // A process that never heard from a leader has learned nothing that the last one did not know.
    record_.stopped = ending.holdings.current || stopped_before_;
    record_.holdings = ending.holdings;
    if (!ending.holdings.current) record_.holdings.Add(held_before_);
    // The folder may have been deleted or moved. Without the record, `down` is only more careful.
    const Status written = Save();
    return record_.removed ? written : Status();
  }

  const NodeOptions& options_;
  std::optional<Tenancy>& tenancy_;  // Empty while the folder's device is not mounted.
  node::OpenMemoryFiles& memory_files_;
  NodeFolder folder_;
  NodeRecord record_;
  std::mutex record_mutex_;  // While the daemon's threads run.
  node::MemoryShares shares_;
  std::optional<wire::ClusterFile> founded_;  // Before this process started.
  wire::ClusterFile cluster_;
  std::size_t nodes_here_ = 1;
  bool replaces_run_ = false;
  bool stopped_before_ = false;  // No earlier process has left anything untold.
  // This folder may be one that was given up, so the notes stay another's until it has served.
  bool spares_notes_ = false;
  bool kept_memory_ = false;
  bool has_served_ = false;
  node::UnseenMemory unseen_memory_ = node::UnseenMemory::kNone;
  bool has_flash_folder_ = false;  // It was there at this start.
  std::uint64_t flash_mark_ = RandomId();
  KeptFlashNote flash_note_;
  std::optional<Instant> empty_devices_due_;
  std::optional<Instant> record_due_;  // To be written again, since it was deleted.
  fs::path flash_place_;
  // These two are the daemon's.
  LedgerDirectory* disk_ = nullptr;
  GuardedDirectory* flash_ = nullptr;
  node::Holdings held_before_;
  std::string bind_host_;
  std::vector<Card> cards_;     // Given or found.
  io::Descriptor memory_lock_;  // Leads `sluice down` to this process once `folder_` is deleted.
  std::optional<FolderWatch> watch_;
  std::optional<Daemon> daemon_;
};

}  // namespace

fs::path NodeOptions::MemoryPlace() const {
  return WithoutLastSlash(memory_dir.empty() ? kSharedMemory : memory_dir);
}

fs::path NodeOptions::FlashPlace(const NodeFolder& folder) const {
  return WithoutLastSlash(flash_dir.empty() ? folder.path() : flash_dir);
}

Status RunNode(const NodeOptions& options) {
  ::umask(S_IRWXG | S_IRWXO);
  IgnoreJobWarnings();
  node::PrepareProcess();
  std::optional<Tenancy> tenancy;
  node::OpenMemoryFiles memory_files;
  Result<bool> again = true;
  for (NodeOptions next = options; again.value_or(false); next.unreleased = Unreleased::kRefuse) {
    again = NodeProcess(next, tenancy, memory_files)
                .Live();  // --discard speaks only for the first start.
  }
  // Others take a free folder for a process that is gone.
  if (tenancy) std::move(tenancy->lock).KeepOpenUntilExit();
  return again.map([](bool) {});
}

}  // namespace sluice::launch
