// A node with real I/O: threads, sockets, and files for its arena, log and flash.
#pragma once

#include <csignal>
#include <filesystem>
#include <functional>
#include <memory>
#include <vector>

#include "io/event_loop.h"
#include "io/files.h"
#include "node/arena_file.h"
#include "node/holdings.h"
#include "node/memory_shares.h"
#include "node/node.h"

namespace sluice::node {

// Stops a node as SIGTERM does, for a caller that has yet to look at what its files hold.
// Schedulers send SIGUSR1 and SIGUSR2 to whole jobs, so it is neither of those.
[[nodiscard]] inline int StopAndKeepSignal() { return SIGRTMIN; }

// Readies the whole process for a node: limits on files, allocator and SIGPIPE. Call it first.
void PrepareProcess();
// From now on the signals that stop a node wait until it runs. Returns them.
sigset_t BlockStopSignals();

// What passes from one start to the next within a process, since their names may go in between.
struct OpenMemoryFiles {
  io::Descriptor arena;
  io::Descriptor log;
};

// Each step comes apart from the next because a node must know its port to meet its peers, and
// must have met them to know its share of the machine. Call them in order, on the main thread.
class Daemon {
 public:
  enum class Exit { kStopped, kStoppedToKeep, kRemoved, kOrphaned, kRestarting };
  struct Ending {
    Exit why = Exit::kStopped;
    bool needed = true;  // The ledger may still place fragments on this node.
    // By this node's copy of the ledger, and its store. That copy is `current` if this process has
    // heard from a leader.
    Holdings holdings;
    // That copy has no loss to tell of, and no node that the cluster file does not list.
    bool uneventful = false;
    bool needs_disks = true;       // As from core::NeedsItsDisks.
    std::optional<Error> refusal;  // It counts as removed, because it may not join.
  };

  struct RunOptions {
    std::uint64_t memory = 0;  // For the whole process.
    std::size_t data_threads = 1;
    std::size_t data_heaps = 1;  // For them to allocate from.
    bool may_poll = false;       // The control thread may keep a core while small steps go by.
    Address data_bind;           // Port 0 takes a free one, which then replaces NodeConfig::data's.
    Address metrics_bind;        // Port 0: no metrics.
    pid_t owner = 0;  // If not 0, the node exits once this process is no longer its parent.
    std::function<std::uint64_t()> peak_rss_bytes;
    // See NodeIo for these six.
    std::function<void(const wire::SpareContacts&)> list_spares;
    std::function<void(FoundingId, const GivenUpFoundings&)> on_founded;
    std::function<void(FoundingId, core::Landmark)> on_disk_counts;
    std::function<void()> on_flash_given_up;
    std::function<void()> on_memory_given_up;
    std::function<void(const FlashHistory&)> on_flash_history;
    std::function<FolderTrouble()> folder_trouble;
    std::function<bool()> wants_restart;  // Ends the run, with kRestarting.
    // If the arena has been deleted by then: makes its folder again, or returns that it may go.
    std::function<bool(Exit)> keeps_deleted_arena;
  };

  // Binds the control port. Port 0 takes a free one. It and the data port are served on
  // `other_hosts` too.
  [[nodiscard]] static Result<Daemon> Bind(const Address& control,
                                           std::vector<std::string> other_hosts);
  [[nodiscard]] std::uint16_t control_port() const { return control_listener_->port(); }

  // Each takes back what an earlier process left in `folder`.
  [[nodiscard]] Status OpenMemory(const std::filesystem::path& folder, const MemoryShares& shares,
                                  OpenMemoryFiles& held);
  [[nodiscard]] static Result<std::unique_ptr<io::Directory>> OpenFlash(
      const std::filesystem::path& folder);
  void UseDisk(std::unique_ptr<io::Directory> disk) { disk_ = std::move(disk); }  // See DiskCopy.
  void UseFlash(std::unique_ptr<io::Directory> flash) { flash_ = std::move(flash); }

  // For any thread, after OpenMemory.
  [[nodiscard]] ArenaPlace arena_place() const {
    return PlaceOfArena(memory_folder_, arena_->descriptor());
  }

  // Serves until a signal stops it, the node's removal, or its owner's death. The caller's thread
  // is the control thread.
  [[nodiscard]] Result<Ending> Run(NodeConfig config, const RunOptions& options);

 private:
  Daemon() = default;

  [[nodiscard]] Result<io::EventLoop*> AddLoop();
  void WriteArenaBack(const std::function<bool()>& keeps);
  void WriteHeldLogBack();

  OpenMemoryFiles* held_ = nullptr;
  std::filesystem::path memory_folder_;
  // In this order, so that each outlives whatever may still refer to it.
  std::unique_ptr<io::MappedFile> arena_;
  std::unique_ptr<io::Directory> log_;
  std::unique_ptr<io::Directory> disk_;
  std::unique_ptr<io::Directory> flash_;
  std::vector<std::unique_ptr<io::EventLoop>> loops_;  // The control loop is the first.
  std::unique_ptr<io::Listener> control_listener_;
  std::vector<std::string> other_hosts_;
};

}  // namespace sluice::node
