#include "node/daemon.h"

#include <fcntl.h>
#include <malloc.h>
#include <pthread.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <fstream>
#include <future>
#include <thread>

#include "base/text.h"
#include "consensus/log_file.h"
#include "core/ledger.h"
#include "core/recovery/salvage.h"
#include "io/descriptor.h"
#include "io/threads.h"
#include "node/arena_file.h"
#include "node/metrics.h"
#include "node/pacing.h"
#include "node/queued_log.h"
#include "node/replication/boot_note.h"
#include "node/slack.h"
#include "store/store.h"

namespace sluice::node {
namespace {

// The control thread, and one each for repair, flash and the disk, and two for replies.
constexpr std::size_t kFixedHeaps = 6;
// Their table takes 128 KiB of the kernel's memory.
constexpr std::size_t kNodeDescriptors = 16384;

rlimit DescriptorLimit() {
  rlimit limit{};
  Check(::getrlimit(RLIMIT_NOFILE, &limit) == 0, "the descriptor limit can be read");
  return limit;
}

void RaiseToHardLimit(int resource) {
  rlimit limit{};
  if (::getrlimit(resource, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  ::setrlimit(resource, &limit);
}

// By default glibc raises its thresholds after any large free. Freed memory would then stay
// resident, outside every budget.
void BoundAllocator() {
  ::mallopt(M_MMAP_THRESHOLD, kMiB);
  ::mallopt(M_TRIM_THRESHOLD, 2 * kMiB);
}

// With a heap for each thread, the control thread never waits for the others' allocations. But each
// heap keeps some of what was freed in it, so threads past those that the memory allows for share.
void LimitHeaps(std::size_t more_heaps) {
  ::mallopt(M_ARENA_MAX, static_cast<int>(kFixedHeaps + more_heaps));
}

// A memory file system may refuse O_DIRECT, but then has no second copy to avoid.
bool BypassesPageCache(const std::filesystem::path& folder) {
  if (io::IsInMemory(folder)) return true;
  const std::filesystem::path probe = folder / ".probe";
  const io::Descriptor file(::open(probe.c_str(), O_WRONLY | O_CREAT | O_DIRECT, 0600));
  const bool refused = !file && errno == EINVAL;
  ::unlink(probe.c_str());
  return !refused;
}

Daemon::Exit AwaitExit(const sigset_t& signals, const std::atomic<bool>& removed,
                       const Daemon::RunOptions& options, Slack slack) {
  while (true) {
    const timespec pause{.tv_sec = 0,
                         .tv_nsec = slack.Keep(std::chrono::steady_clock::now()) / 1ns};
    const int signal = ::sigtimedwait(&signals, nullptr, &pause);
    if (removed) return Daemon::Exit::kRemoved;
    if (options.owner != 0 && ::getppid() != options.owner) return Daemon::Exit::kOrphaned;
    if (signal == StopAndKeepSignal()) return Daemon::Exit::kStoppedToKeep;
    if (signal > 0) return Daemon::Exit::kStopped;
    if (options.wants_restart()) return Daemon::Exit::kRestarting;
  }
}

// The files of the last releases are still being deleted, and the next job would take any that were
// left for unreleased steps.
void LetFlashEmpty(const Node& node) {
  constexpr Duration kPatience = 1s;
  const core::State& state = node.ledger().state();
  if (!state.steps.empty() || state.kept_files) return;
  Instant progress_at = std::chrono::steady_clock::now();
  for (std::uint64_t used = node.Usage().flash_used;
       used > 0 && std::chrono::steady_clock::now() - progress_at < kPatience;) {
    std::this_thread::sleep_for(2ms);
    const std::uint64_t before = std::exchange(used, node.Usage().flash_used);
    if (used < before) progress_at = std::chrono::steady_clock::now();
  }
}

// A reboot would otherwise undo the last releases, and call their steps lost.
void LetDiskCatchUp(Node& node) {
  constexpr Duration kPatience = 5s;  // The folder may hang.
  const auto written = std::make_shared<std::promise<void>>();
  const std::future<void> done = written->get_future();
  node.FinishDiskCopy([written] { written->set_value(); });
  done.wait_for(kPatience);
}

// Its ledger stood at `loaded` when it started.
Daemon::Ending EndingOf(const Node& node, const NodeConfig& config, LogIndex loaded,
                        Daemon::Exit why, const std::optional<Error>& refusal) {
  const core::State& state = node.ledger().state();
  const bool emptied = config.id < state.nodes.size() && state.nodes[config.id].removed &&
                       state.nodes[config.id].stored_bytes == 0;
  Holdings holdings = Holdings::Of(state);
  // With no leader it advances too, through as much of its own log as it knew to be committed.
  holdings.current = state.index > loaded && node.HasHeardLeader();
  for (const Generation stored : node.store().Generations())
    holdings.Add({.newest_stored = stored});
  const wire::NodeAddresses listed = config.cluster.Contacts();
  const bool all_listed = std::ranges::all_of(state.nodes, [&](const core::Node& other) {
    return other.removed || listed.contains(other.info.id);
  });
  const bool uneventful = all_listed && state.era_began_at == 0 && !state.may_lack_streams;
  const bool needed = refusal ? !node.store().Generations().empty() : !emptied;
  return {why, needed, std::move(holdings), uneventful, core::NeedsItsDisks(state), refusal};
}

// An exception ends the process, as on the other threads. Unwinding would wait for AwaitExit, and
// leave a node that holds its ports and its lock but answers nothing.
void RunOrAbort(io::EventLoop& loop) noexcept { loop.Run(); }

std::filesystem::path PathToOpenFile(const io::Descriptor& open) {
  return fmt::format("/proc/self/fd/{}", open.get());
}

std::vector<io::Loop*> AsLoops(const std::vector<io::EventLoop*>& loops) {
  return {loops.begin(), loops.end()};
}

// Runs each loop but the control loop on a thread of its own, for as long as it lives.
class LoopThreads {
 public:
  LoopThreads(std::span<const std::unique_ptr<io::EventLoop>> loops,
              std::span<const char* const> names)
      : loops_(loops.subspan(1)) {
    for (std::size_t index = 0; index < loops_.size(); ++index) {
      threads_.emplace_back(&io::EventLoop::Run, loops_[index].get());
      ::pthread_setname_np(threads_.back().native_handle(), names[index]);
    }
  }
  ~LoopThreads() {
    for (const auto& loop : loops_) loop->Stop();
  }

 private:
  std::span<const std::unique_ptr<io::EventLoop>> loops_;
  std::vector<std::jthread> threads_;
};

}  // namespace

void PrepareProcess() {
  RaiseToHardLimit(RLIMIT_NOFILE);
  io::MakeRoomForDescriptors(kNodeDescriptors);
  RaiseToHardLimit(RLIMIT_FSIZE);
  BoundAllocator();
  std::signal(SIGPIPE, SIG_IGN);
}

// Threads started afterwards inherit the mask, so only AwaitExit sees these.
sigset_t BlockStopSignals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  sigaddset(&signals, StopAndKeepSignal());
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

Result<Daemon> Daemon::Bind(const Address& control, std::vector<std::string> other_hosts) {
  Daemon daemon;
  auto listener = daemon.AddLoop().and_then(
      [&](io::EventLoop* loop) { return io::Listener::Bind({loop}, control, other_hosts); });
  if (!listener) return Fail(listener.error());
  daemon.control_listener_ = std::move(*listener);
  daemon.other_hosts_ = std::move(other_hosts);
  return daemon;
}

Status Daemon::OpenMemory(const std::filesystem::path& folder, const MemoryShares& shares,
                          OpenMemoryFiles& held) {
  const std::uint64_t arena_bytes = shares.arena_bytes;
  auto log = io::OpenDirectory(folder / "log", io::Caching::kBuffered);
  if (!log) return Fail(log.error());
  if (Status noted = NoteBoot(**log, folder / "log", ArenaIn(folder)); !noted) return noted;
  const Result<std::uint64_t> kept = ArenaBytes(folder);
  if (!kept) return Fail(kept.error());
  if (*kept == 0 && !held.arena)
    ::unlink(ArenaIn(folder).c_str());  // It may be a link to a holder that has ended.
  auto arena = io::MappedFile::Open(held.arena ? PathToOpenFile(held.arena) : ArenaIn(folder),
                                    arena_bytes, FirstBytesOf(arena_bytes));
  if (!arena) return Fail(arena.error());
  // For the log. A node starts only with twice that to spare, so one that just fits gets its arena.
  (*arena)->LeaveFree(shares.ledger_bytes / 2);
  memory_folder_ = folder;
  held_ = &held;
  held.arena = io::Descriptor(::fcntl((*arena)->descriptor(), F_DUPFD_CLOEXEC, 0));
  log_ = std::move(*log);
  arena_ = std::move(*arena);
  return {};
}

Result<std::unique_ptr<io::Directory>> Daemon::OpenFlash(const std::filesystem::path& folder) {
  auto flash = io::OpenDirectory(folder, io::Caching::kDirect);
  if (!flash) return Fail(flash.error());
  if (!BypassesPageCache(folder)) {
    return Fail(Code::kSystem,
                "the file system of {} refuses direct I/O, so spills would fill the page cache: "
                "choose another --flash-dir, or --flash 0",
                Quoted(folder.native()));
  }
  return flash;
}

Result<Daemon::Ending> Daemon::Run(NodeConfig config, const RunOptions& options) {
  const sigset_t signals = BlockStopSignals();
  const std::size_t upkeep = UpkeepThreadsFor(arena_->bytes().size(), options.data_threads);
  LimitHeaps(options.data_heaps + 2 * (upkeep - 1));
  const QueuedLog log;
  std::vector<const char*> names(upkeep, "repair");
  names.insert(names.end(), {"flash", "disk", "replies", "replies"});
  names.insert(names.end(), options.data_threads, "data");
  names.insert(names.end(), upkeep > 1 ? upkeep : 0, "arena");
  while (loops_.size() <= names.size()) {
    if (const auto loop = AddLoop(); !loop) return Fail(loop.error());
  }
  const auto named = [&](std::string_view name) {
    std::vector<io::EventLoop*> loops;
    for (std::size_t index = 0; index < names.size(); ++index) {
      if (names[index] == name) loops.push_back(loops_[index + 1].get());
    }
    return loops;
  };
  io::EventLoop& control = *loops_.front();
  const std::vector<io::EventLoop*> data_loops = named("data");
  // A reply's checksums are copied, so a slot that is reused too soon fails the reader's check.
  for (io::EventLoop* loop : data_loops) loop->LendFrom(*arena_);
  if (options.may_poll) control.StayAwakeWhenBusy(data_loops);
  control.LeaveRepliesTo(AsLoops(named("replies")));
  const auto data_listener = io::Listener::Bind(data_loops, options.data_bind, other_hosts_);
  if (!data_listener) return Fail(data_listener.error());
  config.data.port = (*data_listener)->port();
  config.descriptors = ShareDescriptors(DescriptorLimit().rlim_cur, config.cluster.founders.size(),
                                        loops_.size(), arena_->bytes().size(), upkeep);
  control_listener_->Limit(config.descriptors.port, io::Listener::IdleOnes::kKeep);
  (*data_listener)->Limit(config.descriptors.port, io::Listener::IdleOnes::kClose);

  config.clock_offset = std::chrono::system_clock::now().time_since_epoch() -
                        std::chrono::steady_clock::now().time_since_epoch();

  std::atomic<bool> removed = false;
  NodeIo node_io{.control = &control,
                 .data = AsLoops(data_loops),
                 .repair = AsLoops(named("repair")),
                 .arena_loops = AsLoops(named(upkeep > 1 ? "arena" : "repair")),
                 .flash_loop = named("flash").front(),
                 .disk_loop = named("disk").front(),
                 .arena = arena_->bytes(),
                 .arena_pages = arena_.get(),
                 .log = log_.get(),
                 .disk = disk_.get(),
                 .flash = flash_.get()};
  node_io.peak_rss_bytes = options.peak_rss_bytes;
  node_io.before_log_is_read = [this] { WriteHeldLogBack(); };
  node_io.list_spares = options.list_spares;
  node_io.on_founded = options.on_founded;
  node_io.on_disk_counts = options.on_disk_counts;
  node_io.on_flash_given_up = options.on_flash_given_up;
  node_io.on_memory_given_up = options.on_memory_given_up;
  node_io.on_flash_history = options.on_flash_history;
  node_io.folder_trouble = options.folder_trouble;
  std::optional<Error> refusal;
  node_io.on_removed = [&](const std::optional<Error>& why) {
    refusal = why;
    removed = true;
  };
  const auto started = Node::Start(config, std::move(node_io));
  if (!started) return Fail(started.error());
  Node& node = **started;
  const LogIndex loaded = node.ledger().state().index;

  const auto metrics = ServeMetrics(options.metrics_bind, node, control);
  if (!metrics) return Fail(metrics.error());
  control_listener_->Start([&node](std::size_t /*loop*/, std::unique_ptr<io::Channel> channel) {
    node.AcceptControl(std::move(channel));
  });
  (*data_listener)->Start(std::bind_front(&Node::AcceptData, &node));
  std::optional<LoopThreads> threads(std::in_place, loops_, names);
  std::future<Exit> exit = std::async(std::launch::async, [&] {
    const Exit why =
        AwaitExit(signals, removed, options, Slack(options.memory, arena_->descriptor()));
    control.Stop();
    return why;
  });
  // This thread has read the ledger. Another would have another heap, and the ledger would come to
  // take its room in both.
  RunOrAbort(control);
  const Exit why = exit.get();
  if (why == Exit::kStopped || why == Exit::kStoppedToKeep) LetDiskCatchUp(node);
  if (why == Exit::kStopped) LetFlashEmpty(node);
  const auto keeps = [&] { return options.keeps_deleted_arena(why); };
  if (arena_place() == ArenaPlace::kDeleted) {
    threads.reset();
    WriteArenaBack(keeps);
  }
  if (why == Exit::kRestarting ||
      PlaceOfArena(memory_folder_, held_->arena.get()) == ArenaPlace::kInPlace)
    node.RewriteLog();
  held_->log = io::Descriptor(::open((memory_folder_ / "log" / consensus::LogFile::kName).c_str(),
                                     O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (::fdatasync(arena_->descriptor()) == 0) NoteCleanStop(*log_);
  return EndingOf(node, config, loaded, why, refusal);
}

// The new file may be deleted in its turn.
void Daemon::WriteArenaBack(const std::function<bool()>& keeps) {
  constexpr int kTries = 5;
  // To give up would lose the rest, on all of a host's nodes at once.
  const auto on_full = [this, warnings = Pace()]() mutable {
    if (warnings.Due(std::chrono::steady_clock::now(), kWarningPeriod)) {
      spdlog::error("it serves nothing until there is room to write its memory back to {}",
                    Quoted(memory_folder_.native()));
    }
  };
  for (int tries = 0;
       tries < kTries && PlaceOfArena(memory_folder_, held_->arena.get()) == ArenaPlace::kDeleted;
       ++tries) {
    const Status moved =
        keeps() ? io::MoveDeletedFile(held_->arena, ArenaIn(memory_folder_), on_full) : Status();
    if (!moved) spdlog::error("it could not write all its memory back: {}", moved.error().message);
  }
}

void Daemon::WriteHeldLogBack() {
  const io::Descriptor held = std::move(held_->log);
  if (!held || !io::WasDeleted(held)) return;
  std::ifstream file(PathToOpenFile(held), std::ios::binary);
  const std::string contents(std::istreambuf_iterator<char>(file), {});
  if (const Status written =
          log_->Write(consensus::LogFile::kName, std::as_bytes(std::span(contents)));
      !written) {
    spdlog::error("{}", written.error().message);
  }
}

Result<io::EventLoop*> Daemon::AddLoop() {
  auto loop = io::EventLoop::Create();
  if (!loop) return Fail(loop.error());
  return loops_.emplace_back(std::move(*loop)).get();
}

}  // namespace sluice::node
