// A cluster of real node processes on this machine, kept in one folder.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/striping.h"
#include "launch/node_folder.h"
#include "launch/readiness.h"
#include "launch/take_down.h"

namespace sluice::launch {

// Sizes are per node.
struct LocalOptions {
  std::uint32_t nodes = 3;
  std::uint64_t memory = 128 * kMiB;    // 0: a share of the machine, up to 1 GiB.
  std::uint64_t flash = 0;              // 0 turns spilling off.
  std::uint64_t flash_bytes_per_s = 0;  // 0: as fast as the device.
  StripePolicy policy{};
  std::uint32_t threads = 0;           // Data threads. 0: a share of this machine's cores.
  std::vector<std::string> hosts{};    // Pretend host names, dealt to the nodes in turn.
  std::vector<std::string> racks{};    // Pretend racks, dealt to the hosts in turn.
  std::filesystem::path flash_dir{};   // Empty: inside the cluster's folder.
  std::filesystem::path memory_dir{};  // Empty: /dev/shm.
  std::uint16_t metrics_port = 0;      // Node i serves metrics on this port + i. 0: none.
  // The nodes remove their data and exit if the process that started them dies.
  bool temporary = false;
  std::optional<Timeout> accept_loss_after{};  // The cluster file keeps it.

  [[nodiscard]] std::filesystem::path MemoryPlace() const {
    return memory_dir.empty() ? kSharedMemory : memory_dir;
  }
};

// Whether this machine could run such a cluster.
[[nodiscard]] Status CheckPossible(const LocalOptions& options);

// All state is in the folder, so any number of these, in any process, may handle one cluster.
// Destroying one leaves the nodes running. Not thread-safe.
class LocalCluster {
 public:
  static constexpr Timeout kStartTimeout = std::chrono::seconds(120);

  // Founds a new cluster in `folder`, in place of a dead one's leftovers, and waits until it takes
  // puts. `program` is the sluice command. On failure nothing is left behind, unless a put
  // has been acknowledged.
  [[nodiscard]] static Result<LocalCluster> Create(const std::filesystem::path& program,
                                                   const std::filesystem::path& folder,
                                                   const LocalOptions& options,
                                                   Timeout timeout = kStartTimeout,
                                                   Unreleased leftovers = Unreleased::kRefuse);
  // Handles a cluster created earlier. Starts nothing. kUnavailable if the folder holds none.
  [[nodiscard]] static Result<LocalCluster> Open(const std::filesystem::path& program,
                                                 const std::filesystem::path& folder);

  [[nodiscard]] const std::filesystem::path& folder() const { return folder_; }
  [[nodiscard]] std::filesystem::path cluster_file() const;
  // `nodes` counts added and removed nodes too: ids are below it.
  [[nodiscard]] const LocalOptions& options() const { return options_; }

  // Refuses if steps may need the memory that its nodes have on another machine.
  [[nodiscard]] Status CheckIsHere() const;
  // Whether data folders that are missing from where they were recorded lie in `place`.
  [[nodiscard]] bool HasDataIn(const std::filesystem::path& place) const;
  // Stops the nodes, and has them look in these places from now on.
  [[nodiscard]] Status Follow(const std::filesystem::path& memory_dir,
                              const std::filesystem::path& flash_dir);
  // Whether the nodes that it starts go on without data that is missing.
  void set_unreleased(Unreleased unreleased) { unreleased_ = unreleased; }

  // Starts the nodes that are not running, except removed ones, and waits until all take puts.
  [[nodiscard]] Status Up(Timeout timeout = kStartTimeout);
  // Waits until there is a quorum and every running node takes puts. An error names the node.
  [[nodiscard]] Status WaitUntilReady(Timeout timeout = kStartTimeout);
  // The same, but it fails if `started`, which was started just now, stops instead.
  [[nodiscard]] Status WaitUntilJoined(NodeId started, Timeout timeout);
  // Stops every node, keeping its data.
  [[nodiscard]] Status StopAll();
  // Stops every node and removes the cluster's data, shared memory and files, released or not.
  [[nodiscard]] Status Down();

  // These return without waiting for the cluster to notice.
  [[nodiscard]] Status Start(NodeId node);    // Does nothing if it is running.
  [[nodiscard]] Status Kill(NodeId node);     // SIGKILL. Returns once the process is gone.
  [[nodiscard]] Status Stop(NodeId node);     // SIGTERM. Returns once the process is gone.
  [[nodiscard]] Status Pause(NodeId node);    // SIGSTOP
  [[nodiscard]] Status Resume(NodeId node);   // SIGCONT
  [[nodiscard]] Status Wipe(NodeId node);     // Kill, then delete all that it stored.
  [[nodiscard]] Status Restart(NodeId node);  // Kill, then Start.
  [[nodiscard]] Result<NodeId> Add();  // Starts a node, under a drained one's id if there is one.
  // Takes back the last adds whose nodes ended before they had a ledger, or every `up` would fail.
  void ForgetUnborn(std::uint32_t nodes_before);

  [[nodiscard]] Awaited Running() const;
  // Empty if the node is not running.
  [[nodiscard]] std::optional<pid_t> Pid(NodeId node) const;
  // The kernel's high-water mark for the node's current process; 0 if it is not running.
  [[nodiscard]] std::uint64_t PeakRssBytes(NodeId node) const;
  // Where the node keeps its arena and log, then its flash. Empty until it has first started.
  [[nodiscard]] std::vector<std::filesystem::path> DataDirs(NodeId node) const;
  // What the node's processes have logged, and what they printed as they failed.
  [[nodiscard]] std::string Log(NodeId node) const;
  [[nodiscard]] std::string CrashOutput(NodeId node) const;

 private:
  LocalCluster(const std::filesystem::path& program, const std::filesystem::path& folder);

  [[nodiscard]] NodeFolder Folder(NodeId node) const;
  [[nodiscard]] Status Found();
  [[nodiscard]] Status Undo();
  [[nodiscard]] Status AllotPorts();
  [[nodiscard]] Status Save() const;
  [[nodiscard]] std::vector<std::string> CommandLine(NodeId node) const;
  [[nodiscard]] Error FailedToStart(NodeId node) const;
  [[nodiscard]] Status Signal(NodeId node, int signal) const;
  [[nodiscard]] Status End(NodeId node, int signal);
  void Reap(NodeId node);

  std::filesystem::path program_;
  std::filesystem::path folder_;
  LocalOptions options_;
  Unreleased unreleased_ = Unreleased::kRefuse;
  std::string address_;
  std::vector<std::uint16_t> ports_;  // Control, then data, for each node.
  std::map<NodeId, pid_t> children_;  // Started by this object, and not yet reaped.
};

}  // namespace sluice::launch
