// The real nodes, each in a fake process with a fake disk.
#pragma once

#include <deque>

#include "core/records/overview.h"
#include "node/node.h"
#include "sim/fakes/fake_directory.h"
#include "sim/fakes/world.h"
#include "sim/mounts.h"
#include "sim/plan.h"
#include "sim/report.h"

namespace sluice::sim {

inline constexpr std::uint16_t kControlPort = 7000;
inline constexpr std::uint16_t kDataPort = 7001;

// What outlives a node's process.
struct Disk {
  Bytes arena;
  FakeDirectory log;
  FakeDirectory flash;
  FakeDirectory ledger;  // Like flash, it outlives a reboot too.
  // For a node that starts while its paths lead elsewhere.
  FakeDirectory pledges{};  // In memory.
  FakeDirectory stand_in{};
  FakeDirectory new_flash{FakeDirectory::Kind::kDirect};
};

struct Machine {
  NodeId id = 0;
  std::string address;  // Each has its own, so that it can be cut off alone.
  std::string host;     // Its failure domain.
  std::string rack{};   // For its next start.
  Disk disk;
  std::uint64_t boot = 0;         // As in core::NodeInfo.
  std::uint64_t flash_bytes = 0;  // For its next start.
  std::uint64_t flash_bytes_per_s = 0;
  std::uint32_t starts = 0;
  std::uint32_t reboots = 0;
  std::uint32_t data_losses = 0;  // Other than by a reboot.
  std::uint32_t arena_flips = 0;  // Each may spoil one record.
  // To read, since it started. Its store may then not know yet of all that it holds.
  bool flash_has_failed = false;
  bool disk_is_absent = false;                                   // For its next start.
  node::UnseenMemory unseen_memory = node::UnseenMemory::kNone;  // Likewise.
  bool gone = false;                                             // Never to be started again.
  Paths paths{};
  Paths paths_at_start{};
  bool misses_flash = false;  // It has a new flash folder, and steps may still need the old one.
  FoundingId noted = 0;       // These two are beside the cluster file.
  core::Landmark noted_on_disk{};
  node::FlashPast flash_past{};

  std::vector<std::unique_ptr<FolderByPath>> folders{};  // Of its process.
  Process* process = nullptr;
  std::vector<FakeLoop*> loops{};
  std::unique_ptr<node::Node> node{};  // Null while it is down.
};

class Cluster {
 public:
  // Starts the founders, not all at once.
  Cluster(World& world, const Plan& plan, Report& report);
  ~Cluster();

  [[nodiscard]] const wire::ClusterFile& file() const { return file_; }
  [[nodiscard]] Instant Now() const { return world_.Now(); }
  [[nodiscard]] std::deque<Machine>& machines() { return machines_; }

  // A machine that is not yet started.
  Machine& Add(std::string host);
  // These two do nothing if it is so already.
  void Start(Machine& machine);
  void Kill(Machine& machine);
  // Kills it, as a power cut does: its memory is lost, and so is what its disks had not synced.
  void CutPower(Machine& machine);
  // Edits the cluster file, as `sluice drain` and `sluice remove` do.
  void ListInstead(const Machine& leaving, const Machine& replacement);
  void ListWithout(const Machine& leaving, const core::Overview& state);
  // For the nodes that start from now on.
  void AcceptLossAfter(std::optional<Timeout> patience) { file_.accept_loss_after = patience; }
  void ListNoCards() { file_.cards.clear(); }
  [[nodiscard]] Disk BlankDisk();

  // For the nodes that start from now on.
  node::Past past;
  bool notes_disks = false;  // They always do in a plan with mounts.

 private:
  [[nodiscard]] node::NodeConfig ConfigOf(const Machine& machine) const;
  // Gives the process what the machine's paths lead to.
  static void OpenFolders(Machine& machine, node::NodeIo& io);

  World& world_;
  const Plan& plan_;
  Report& report_;
  wire::ClusterFile file_;
  std::deque<Machine> machines_;
};

}  // namespace sluice::sim
