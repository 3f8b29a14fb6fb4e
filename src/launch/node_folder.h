// The small folder through which a node's process, its successors and `sluice down` find its data.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/striping.h"
#include "io/descriptor.h"
#include "launch/data_folder.h"
#include "launch/memory_site.h"
#include "node/holdings.h"
#include "wire/cluster_file.h"

namespace sluice::launch {

using wire::kClusterFileName;
inline constexpr const char* kLocalFileName = "local.json";  // What `sluice up` was asked for.

inline constexpr std::uint32_t kRecordFormat = 6;

// A field that the file lacks keeps its default.
struct NodeRecord {
  NodeId id = 0;
  std::string machine;          // Where the process ran, whatever its failure domain is called.
  std::string home;             // The path of the node's folder then.
  std::string home_mount;       // As from MountPointOf, of that path,
  std::string home_root;        // and from MountRootOf.
  std::uint64_t folder_id = 0;  // Drawn once that folder has had a ledger.
  // These rise with each start that uses that folder, and the flash folder. A copy falls behind.
  std::uint64_t starts = 0;
  std::uint64_t flash_starts = 0;
  std::uint64_t flash_mark = 0;  // In the names of the files that the last of those has spilled.
  Address control;
  std::vector<std::string> networks;  // As in Whereabouts.
  std::vector<Card> cards;            // For the cluster file: none unless it has several.
  std::string run;  // With `founders`: the meeting in a shared folder that it came to, if any.
  std::uint32_t founders = 0;
  std::string cluster_id;          // Empty until the meeting has ended, as is the rest.
  std::string cluster_file;        // As the node was given it.
  FoundingId founding = 0;         // Of the last ledger that it had.
  std::set<FoundingId> succeeded;  // The foundings that it knew of when it went on to a later one,
  std::set<FoundingId> unrelated;  // and those of them that its ledger does not descend from.
  // The note beside a cluster file that `sluice down` leaves, which goes with this folder.
  std::string founded_file;
  std::uint64_t memory = 0;
  std::string memory_folder;
  std::string signed_on;         // As in DataFolder::WasSignedOn, of that folder.
  MemorySite memory_site;        // Of the last that it served from, unless that was meant to go.
  std::string misses_memory_of;  // A boot, while steps may need memory of it that is out of sight.
  std::string flash_folder;
  std::string flash_mount;              // As from MountPointOf, of that folder,
  std::string flash_root;               // and from MountRootOf.
  std::set<std::string> missing_flash;  // Earlier folders, which steps may still need.
  bool removed = false;
  bool has_left = false;   // It was removed once, so its cluster has certainly been founded.
  bool has_moved = false;  // Since its run was founded, to another machine.
  bool stopped = false;    // It ended in good order, and `holdings` has all that it held.
  bool discarded = false;  // Its data folders were given up on purpose, so nobody need miss them.
  // At its last stop no step was unreleased, nothing needed the disks, and it has had no ledger
  // since.
  bool left_nothing = false;
  bool moved_in_running = false;  // To this folder, and so it has left word in the one before.
  bool logs_to_file = false;
  // Of the newest release whose data it may have, or 0 before 0.5.0. It keeps out all before that.
  std::uint32_t format = 0;
  node::Holdings holdings;

  // Whether its ledger has given that founding up, and so knows what becomes of its files.
  [[nodiscard]] bool DescendsFrom(FoundingId earlier) const {
    return succeeded.contains(earlier) && !unrelated.contains(earlier);
  }
  // Another host may never have had that mount. A new container has another name, but its volumes.
  [[nodiscard]] bool MayAwaitMount(const std::filesystem::path& folder,
                                   const std::string& mount_point) const;
  [[nodiscard]] bool LacksFlashDevice() const;
  // `flash_folder` leads to that folder, and not to an older copy beneath an absent device.
  [[nodiscard]] bool FindsItsFlash() const;
  // Not if the device had covered a folder that steps may still need.
  [[nodiscard]] bool AwaitsFlashDevice() const;
  // Those that are recorded, whether they exist or not, and the node's flash beside them.
  [[nodiscard]] std::vector<DataFolder> DataFolders() const;
  // The node's flash folders in `place`, and then wherever it has had one.
  [[nodiscard]] std::vector<DataFolder> FindFlash(const std::filesystem::path& place) const;
  // Before files go into one of those, which may be an empty one of an unrelated founding.
  void TakeOverFlash(const DataFolder& folder) const;
  // Other than those of `flash_folder`, or of a copy of that.
  [[nodiscard]] bool HasSpillFilesIn(const std::filesystem::path& place) const;
  [[nodiscard]] std::filesystem::path NameNewFlash(const std::filesystem::path& place) const;
};

// Beside its cluster file, where a node notes that its cluster held nothing when it stopped.
[[nodiscard]] std::filesystem::path EndedFileOf(const NodeRecord& record);

// Beside a cluster file from `sluice init`, a node keeps a copy of its record, which tells it what
// is absent when its own folder is. A cluster file's folder may be read-only, so there may be none.
void WriteRecordNote(const NodeRecord& record);
[[nodiscard]] std::optional<NodeRecord> ReadRecordNote(const std::filesystem::path& cluster_file,
                                                       NodeId node);

// It keeps another in its memory folder, which says what founding that is of.
void WriteMemoryNote(const NodeRecord& record);
[[nodiscard]] std::optional<NodeRecord> ReadMemoryNote(const std::filesystem::path& memory_folder);
// For one that was deleted under its node.
[[nodiscard]] Status RemakeMemoryFolder(const NodeRecord& record);

class NodeFolder {
 public:
  explicit NodeFolder(std::filesystem::path path) : path_(std::move(path)) {}
  [[nodiscard]] static NodeFolder In(const std::filesystem::path& cluster_folder, NodeId node);
  // This user's in `cluster_folder`, or that folder itself if it is a node's.
  [[nodiscard]] static std::vector<NodeFolder> FindAll(const std::filesystem::path& cluster_folder);
  // The one that has signed `data`, if it still records it.
  [[nodiscard]] static std::optional<NodeFolder> KeeperOf(const DataFolder& data);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] std::filesystem::path log_file() const { return path_ / "node.log"; }
  [[nodiscard]] std::filesystem::path crash_file() const { return path_ / "crash.log"; }
  [[nodiscard]] std::filesystem::path ledger_folder() const { return path_ / "ledger"; }
  // What `sluice down` takes for it: the folder around it, unless it stands alone.
  [[nodiscard]] std::filesystem::path ClusterFolder(NodeId node) const;

  [[nodiscard]] Status Create() const;
  // Makes this process the node's, until the result is closed. It must not call Pid: closing any
  // descriptor of a file drops a process's lock on it.
  [[nodiscard]] Result<io::Descriptor> Claim() const;
  // For the process that has claimed it. No earlier release can claim it afterwards.
  void HideLockFromEarlierReleases() const;
  // Who holds the lock, by the kernel's word. Unlike a pid on file, it cannot be a stranger.
  [[nodiscard]] std::optional<pid_t> Pid() const;
  // Also by a process that has no id here, as one outside this container.
  [[nodiscard]] bool IsClaimed() const;

  // kUnavailable if no node has started here. Data folders inside this one move with it.
  [[nodiscard]] Result<NodeRecord> Read() const;
  [[nodiscard]] Status Write(const NodeRecord& record) const;
  // The record is gone, but not the lock, so the whole folder has not been cleared.
  [[nodiscard]] bool LacksOnlyItsRecord() const;
  // What a node writes instead while its run is being founded and the record is another run's.
  [[nodiscard]] Result<NodeRecord> ReadArrival() const;
  [[nodiscard]] Status WriteArrival(const NodeRecord& record) const;
  void ForgetArrival() const;
  // What a node leaves here when a mount covers this folder: its record in the one that it goes on
  // in.
  [[nodiscard]] Result<NodeRecord> ReadForwarding() const;
  [[nodiscard]] Status WriteForwarding(const NodeRecord& record) const;
  void ForgetForwarding() const;
  // What a node leaves here on finding this folder while it serves another founding: its record
  // there. After a reboot nothing else may tell of that.
  [[nodiscard]] Result<NodeRecord> ReadRival() const;
  [[nodiscard]] Status WriteRival(const NodeRecord& record) const;
  void ForgetRival() const;
  [[nodiscard]] bool WasRemoved() const;
  // Changes that for a node that is not running. Does nothing if it never ran.
  [[nodiscard]] Status SetRemoved(bool removed) const;
  // False if the record says that the process and data are on another machine.
  [[nodiscard]] bool IsHere() const;
  // If this folder is a copy, and not one that was moved: the folder that has the node's data.
  [[nodiscard]] std::optional<std::filesystem::path> Original() const;
  // Whether the folder that `last` was written in has this path, on a device that is not mounted.
  [[nodiscard]] bool IsUnmounted(const NodeRecord& last) const;
  // `own` is this folder's record, and `last` what the node last knew, perhaps in another folder.
  // Fails if their foundings differ, and the node never went on from one to the other. If it went
  // on to a founding anew, this folder's ledger must hold nothing.
  [[nodiscard]] Status CheckFounding(const NodeRecord& own, const NodeRecord& last) const;
  // If it went on from that of `own`, has `own` say so, and sets an unrelated ledger aside.
  void CatchUp(NodeRecord& own, const NodeRecord& last) const;
  // Release 0.1.0 recorded no path, so a copy of its folder looks the same as one that was moved.
  [[nodiscard]] bool MayBeCopy() const;

  // Its data folders. A copy, or a node on another machine, has only those inside this one.
  [[nodiscard]] std::vector<DataFolder> OwnData() const;
  // What those hold, and what its record and its copy of the ledger say.
  [[nodiscard]] node::Holdings Inspect() const;
  // Only what its copies of the ledger say, as far as they can be read.
  [[nodiscard]] node::Holdings InspectLedger() const;
  // It has left its cluster, and holds nothing that a step may need.
  [[nodiscard]] bool IsSpent() const { return WasRemoved() && !Inspect().Unreleased(); }

  // Removes the data folders of `record`, and writes that down. The copy of the ledger stays, from
  // which a later process learns what was lost.
  [[nodiscard]] Status Discard(NodeRecord record) const;
  // Removes its data folders and its copy of the ledger.
  [[nodiscard]] Status RemoveData() const;
  void RemoveLedger() const;
  void SetLedgerAside(FoundingId founding) const;
  // Removes the data and the folder's own files, and the folder if that empties it.
  [[nodiscard]] Status Remove() const;

 private:
  void RemoveLedgerFiles(std::string_view prefix) const;
  [[nodiscard]] Result<NodeRecord> ReadRecord(const char* name) const;
  [[nodiscard]] node::Holdings LastWord(const NodeRecord& record) const;

  std::filesystem::path path_;
};

// Whether `sluice up` made the cluster in this folder.
[[nodiscard]] bool IsLocalCluster(const std::filesystem::path& cluster_folder);
// The --memory-dir of such a cluster, and otherwise the usual place.
[[nodiscard]] std::filesystem::path MemoryPlaceOf(const std::filesystem::path& cluster_folder);

// Tries every one, since a failed device must not keep the rest from being freed.
[[nodiscard]] Status RemoveAll(const std::vector<DataFolder>& folders);

}  // namespace sluice::launch
