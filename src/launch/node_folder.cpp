#include "launch/node_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "consensus/log_file.h"
#include "io/files.h"
#include "io/ownership.h"
#include "launch/flash_note.h"
#include "launch/machine.h"
#include "launch/mounts.h"
#include "launch/spill_files.h"
#include "node/catalogs/page_file.h"
#include "node/replication/disk_copy.h"
#include "node/replication/standing_note.h"
#include "wire/cluster_file.h"
#include "wire/settings_file.h"

namespace sluice {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, host, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Card, host, mbit)

namespace node {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Holdings, index, oldest_live, step_count, steps,
                                                newest_stored, doubt)

}  // namespace node

namespace launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(MemorySite, boot, device, root, holder)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(
    NodeRecord, id, machine, home, control, networks, cards, run, founders, cluster_id,
    cluster_file, memory, memory_folder, flash_folder, removed, has_left, stopped, discarded,
    logs_to_file, holdings, founding, founded_file, has_moved, signed_on, home_mount, folder_id,
    succeeded, unrelated, flash_mount, missing_flash, left_nothing, starts, flash_starts, home_root,
    flash_root, flash_mark, moved_in_running, memory_site, misses_memory_of)

namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordName = "node.json";
constexpr const char* kRunningName = "running.json";  // The record as it was before a good stop.
constexpr const char* kArrivalName = "arrival.json";
constexpr const char* kForwardingName = "forwarding.json";
constexpr const char* kRivalName = "rival.json";
constexpr const char* kMemoryNoteName = "note.json";
constexpr const char* kLockName = "node.lock";
constexpr const char* kHiddenLockName = "process.lock";  // kLockName is then a folder.
constexpr std::string_view kNodePrefix = "node-";
constexpr std::uint32_t kUnnumberedFormat = 5;  // That of release 0.5.0.

using FileLock = struct flock;
constexpr FileLock kWholeFile{.l_type = F_WRLCK, .l_whence = SEEK_SET};

Result<io::Descriptor> OpenLock(const fs::path& folder, int flags) {
  std::error_code absent;
  const bool hidden =
      fs::exists(folder / kHiddenLockName, absent) || fs::is_directory(folder / kLockName, absent);
  const fs::path path = folder / (hidden ? kHiddenLockName : kLockName);
  io::Descriptor lock(::open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (!lock) return Fail(wire::FileError("open", path, errno));
  return lock;
}

// The id is 0 or less for a process that cannot be seen from here.
std::optional<pid_t> HolderOf(const fs::path& folder) {
  if (!io::IsOwn(folder)) return std::nullopt;
  const auto lock = OpenLock(folder, O_RDONLY);
  FileLock holder = kWholeFile;
  if (!lock || ::fcntl(lock->get(), F_GETLK, &holder) != 0) return std::nullopt;
  return holder.l_type != F_UNLCK ? std::optional(holder.l_pid) : std::nullopt;
}

bool IsNodeFolder(const fs::path& path) {
  std::error_code unreadable;
  const NodeFolder folder(path);
  return io::IsOwn(path) &&
         (fs::exists(path / kLockName, unreadable) || folder.Read() ||
          fs::exists(folder.ledger_folder() / node::DiskCopy::kName, unreadable));
}

fs::path RecordNoteFor(const fs::path& cluster_file, NodeId node) {
  return wire::FoundedFileFor(cluster_file).replace_extension(fmt::format(".node-{}", node));
}

// No release up to 0.4.0 looks for a version here, and each would delete what it misreads. The last
// of them refuses a record that it cannot parse. The `down` of the first two takes that for none,
// and spares only a node of another machine. None starts in the folder of another id.
nlohmann::json DocumentOf(const NodeRecord& record) {
  nlohmann::json document = record;
  if (record.format != 0) {
    // Release 0.5.0 checks no format either, but needs the key "machine".
    const bool is_numbered = record.format > kUnnumberedFormat;
    document["ran_on"] = {{is_numbered ? "host" : "machine", record.machine},
                          {"as_node", record.id}};
    if (is_numbered) document["format"] = record.format;
    document["machine"] = "a later release of Sluice";
    document["id"] = kNoNode;
    return document;
  }
  // As release 0.4.0 keeps out those before it, which need these fields.
  if (!record.removed) document.erase("removed");
  if (record.folder_id == 0) return document;
  document["ran_on"] = record.machine;
  document.erase("machine");
  return document;
}

Result<NodeRecord> ReadRecordFile(const fs::path& path) {
  const auto interpret = [](const nlohmann::json& document) -> Result<NodeRecord> {
    const auto format = document.value("format", kUnnumberedFormat);
    if (format > kRecordFormat) {
      return Fail(Code::kDenied, "it has format {}, from a later release; this one reads format {}",
                  format, kRecordFormat);
    }
    auto record = document.get<NodeRecord>();
    // Without either, the file is somebody else's.
    const nlohmann::json& ran_on = document.at(document.contains("ran_on") ? "ran_on" : "machine");
    record.format = ran_on.is_object() ? format : 0;
    (ran_on.is_object() ? ran_on.at(format > kUnnumberedFormat ? "host" : "machine") : ran_on)
        .get_to(record.machine);
    if (ran_on.is_object()) ran_on.at("as_node").get_to(record.id);
    if (record.home.ends_with('/')) record.home = fs::path(record.home).parent_path();
    // Release 0.4.0 named only one.
    if (const auto ended = document.value("ended_empty", FoundingId{0})) record.unrelated = {ended};
    return record;
  };
  return wire::ReadJson(path, interpret, wire::Trust::kOwn);
}

bool FileHas(const fs::path& path, const NodeRecord& record) {
  const auto same = [&](const nlohmann::json& written) {
    return Result<bool>(written == DocumentOf(record));
  };
  return wire::ReadJson(path, same).value_or(false);
}

// Leaves a file alone that says so already. A node that was killed can then start on a full disk.
Status WriteRecordFile(const fs::path& path, const NodeRecord& record) {
  return FileHas(path, record) ? Status() : wire::WriteJson(path, DocumentOf(record));
}

}  // namespace

bool NodeRecord::MayAwaitMount(const fs::path& folder, const std::string& mount_point) const {
  return machine == HostName() || MountPointOf(folder) == mount_point;
}

bool NodeRecord::LacksFlashDevice() const {
  return LacksItsDevice(flash_folder, flash_mount, flash_root);
}

bool NodeRecord::FindsItsFlash() const {
  const DataFolder flash{flash_folder};
  if (!flash.Exists() || !LacksFlashDevice()) return flash.Exists();
  if (flash.path.parent_path() == home && NodeFolder(home).IsUnmounted(*this)) return false;
  // A folder without proof may be any older copy. Release 0.4.0 counted no starts.
  return (flash_starts != 0 && FlashNote::In(flash.path).starts >= flash_starts) ||
         (flash_mark != 0 && HasSpillFileMarked(flash.path, flash_mark));
}

bool NodeRecord::AwaitsFlashDevice() const {
  const auto is_uncovered = [&](const fs::path& missing) {
    return missing.parent_path() == fs::path(flash_folder).parent_path() &&
           DataFolder{missing}.Exists();
  };
  return LacksFlashDevice() && !FindsItsFlash() &&
         std::ranges::none_of(missing_flash, is_uncovered);
}

std::vector<DataFolder> NodeRecord::DataFolders() const {
  std::vector<DataFolder> folders;
  for (const std::string& path : {memory_folder, flash_folder}) {
    if (auto folder = DataFolder::At(path)) folders.push_back(std::move(*folder));
  }
  for (DataFolder& other : FindFlash({})) {
    if (other.path != flash_folder) folders.push_back(std::move(other));
  }
  return folders;
}

std::vector<DataFolder> NodeRecord::FindFlash(const fs::path& place) const {
  std::vector<fs::path> places{place, fs::path(flash_folder).parent_path()};
  for (const fs::path missing : missing_flash) places.push_back(missing.parent_path());
  std::vector<DataFolder> found;
  for (const fs::path& parent : places) {
    for (DataFolder& data : DataFolder::FindIn(parent)) {
      if (data.kind != DataKind::kFlash || data.cluster_id != cluster_id || data.node != id) {
        continue;
      }
      const FlashNote note = FlashNote::In(data.path);
      const FoundingId of = note.founding;
      const auto goes_on_from_own = [&](const node::FlashHistory& history) {
        return history.foundings.contains(founding);
      };
      const bool own = unrelated.contains(of)
                           ? data.IsEmpty()
                           : data.path == flash_folder || of == 0 || founding == 0 ||
                                 of == founding || succeeded.contains(of) ||
                                 std::ranges::any_of(note.histories, goes_on_from_own);
      // A place may have several paths.
      const bool seen = std::ranges::any_of(found, [&](const DataFolder& other) {
        std::error_code gone;
        return fs::equivalent(other.path, data.path, gone);
      });
      if (own && !seen) found.push_back(std::move(data));
    }
  }
  return found;
}

void NodeRecord::TakeOverFlash(const DataFolder& folder) const {
  const FlashNote note = FlashNote::In(folder.path);
  if (unrelated.contains(note.founding) && folder.IsEmpty())
    std::ignore = FlashNote{founding, note.starts}.WriteTo(folder.path);
}

bool NodeRecord::HasSpillFilesIn(const fs::path& place) const {
  return std::ranges::any_of(FindFlash(place), [&](const DataFolder& data) {
    return data.path.parent_path() == place && !data.IsEmpty() &&
           data.path.filename() != fs::path(flash_folder).filename();
  });
}

fs::path NodeRecord::NameNewFlash(const fs::path& place) const {
  const fs::path cluster_folder = NodeFolder(home).ClusterFolder(id);
  return DataFolder::Renamed(place /
                             DataFolder::NameFor(cluster_folder, cluster_id, id, DataKind::kFlash));
}

void WriteRecordNote(const NodeRecord& record) {
  std::ignore = WriteRecordFile(RecordNoteFor(record.cluster_file, record.id), record);
}

std::optional<NodeRecord> ReadRecordNote(const fs::path& cluster_file, NodeId node) {
  const auto note = ReadRecordFile(RecordNoteFor(cluster_file, node));
  return note ? std::optional(*note) : std::nullopt;
}

void WriteMemoryNote(const NodeRecord& record) {
  if (!io::IsOwn(record.memory_folder)) return;
  std::ignore = WriteRecordFile(fs::path(record.memory_folder) / kMemoryNoteName, record);
}

std::optional<NodeRecord> ReadMemoryNote(const fs::path& memory_folder) {
  const auto note = ReadRecordFile(memory_folder / kMemoryNoteName);
  return note && io::IsOwn(memory_folder) ? std::optional(*note) : std::nullopt;
}

Status RemakeMemoryFolder(const NodeRecord& record) {
  const DataFolder memory{record.memory_folder};
  return CreateFolders(memory.path.parent_path())
      .and_then([&] { return CreatePrivateFolder(memory.path); })
      .and_then([&] { return memory.Sign(record.home, record.signed_on); })
      .map([&] { WriteMemoryNote(record); });
}

NodeFolder NodeFolder::In(const fs::path& cluster_folder, NodeId node) {
  return NodeFolder(cluster_folder / fmt::format("{}{}", kNodePrefix, node));
}

std::vector<NodeFolder> NodeFolder::FindAll(const fs::path& cluster_folder) {
  if (IsNodeFolder(cluster_folder)) return {NodeFolder(cluster_folder)};
  std::vector<NodeFolder> found;
  for (const fs::path& path : EntriesStartingWith(cluster_folder, kNodePrefix)) {
    if (IsNodeFolder(path)) found.emplace_back(path);
  }
  return found;
}

std::optional<NodeFolder> NodeFolder::KeeperOf(const DataFolder& data) {
  const auto signer = data.Signer();
  if (!signer) return std::nullopt;
  NodeFolder folder(*signer);
  const auto record = folder.Read();
  if (!record || !folder.IsHere()) return std::nullopt;
  const bool recorded = record->memory_folder == data.path || record->flash_folder == data.path;
  return recorded ? std::optional(folder) : std::nullopt;
}

fs::path NodeFolder::ClusterFolder(NodeId node) const {
  return path_ == In(path_.parent_path(), node).path() ? path_.parent_path() : path_;
}

Status NodeFolder::Create() const {
  return CreateFolders(path_.parent_path())
      .and_then([&] { return CreatePrivateFolder(path_); })
      .and_then([&] { return OpenLock(path_, O_WRONLY | O_CREAT); })
      .map([](const io::Descriptor& /*lock*/) {});
}

Result<io::Descriptor> NodeFolder::Claim() const {
  auto lock = Create().and_then([&] { return OpenLock(path_, O_WRONLY); });
  if (!lock || ::fcntl(lock->get(), F_SETLK, &kWholeFile) == 0) return lock;
  if (errno != EAGAIN && errno != EACCES) return Fail(wire::FileError("lock", path_, errno));
  return Fail(Code::kConflict, "a node is already running in {}", Quoted(path_.native()));
}

// The lock stays with its file.
void NodeFolder::HideLockFromEarlierReleases() const {
  const fs::path usual = path_ / kLockName;
  const fs::path hidden = path_ / kHiddenLockName;
  if (io::IsOwn(hidden) || ::rename(usual.c_str(), hidden.c_str()) == 0)
    ::mkdir(usual.c_str(), 0700);
}

bool NodeFolder::IsClaimed() const { return HolderOf(path_).has_value(); }

std::optional<pid_t> NodeFolder::Pid() const {
  const std::optional<pid_t> holder = HolderOf(path_);
  if (!holder || *holder <= 0) return std::nullopt;
  // A shared file system may give the id of a process on another machine.
  const auto arrival = ReadArrival();
  if (arrival && arrival->machine != HostName()) return std::nullopt;
  return holder;
}

Result<NodeRecord> NodeFolder::Read() const { return ReadRecord(kRecordName); }
Result<NodeRecord> NodeFolder::ReadArrival() const { return ReadRecord(kArrivalName); }

Result<NodeRecord> NodeFolder::ReadRecord(const char* name) const {
  return ReadRecordFile(path_ / name).map([&](NodeRecord record) {
    for (std::string* folder : {&record.memory_folder, &record.flash_folder}) {
      const fs::path inside = path_ / fs::path(*folder).filename();
      if (!folder->empty() && io::IsOwn(inside)) *folder = fs::absolute(inside);
    }
    return record;
  });
}

// A good stop keeps the file that it replaces, so that the next start needs no room either.
Status NodeFolder::Write(const NodeRecord& record) const {
  const fs::path file = path_ / kRecordName;
  const fs::path running = path_ / kRunningName;
  if (record.stopped) {
    std::ignore = ::link(file.c_str(), running.c_str());
  } else if (FileHas(running, record) && ::rename(running.c_str(), file.c_str()) == 0) {
    wire::SyncNameOf(file);
  } else {
    ::unlink(running.c_str());
  }
  return WriteRecordFile(file, record);
}

bool NodeFolder::LacksOnlyItsRecord() const {
  std::error_code unreadable;
  return !fs::exists(path_ / kRecordName, unreadable) && !unreadable &&
         (io::IsOwn(path_ / kLockName) || io::IsOwn(path_ / kHiddenLockName)) &&
         io::IsOwn(ledger_folder() / node::DiskCopy::kName);
}

Status NodeFolder::WriteArrival(const NodeRecord& record) const {
  return wire::WriteJson(path_ / kArrivalName, record);
}

void NodeFolder::ForgetArrival() const { wire::RemoveText(path_ / kArrivalName); }

Result<NodeRecord> NodeFolder::ReadForwarding() const {
  return ReadRecordFile(path_ / kForwardingName);
}

Status NodeFolder::WriteForwarding(const NodeRecord& record) const {
  return WriteRecordFile(path_ / kForwardingName, record);
}

void NodeFolder::ForgetForwarding() const { wire::RemoveText(path_ / kForwardingName); }

Result<NodeRecord> NodeFolder::ReadRival() const { return ReadRecordFile(path_ / kRivalName); }

Status NodeFolder::WriteRival(const NodeRecord& record) const {
  return WriteRecordFile(path_ / kRivalName, record);
}

void NodeFolder::ForgetRival() const { wire::RemoveText(path_ / kRivalName); }

bool NodeFolder::WasRemoved() const {
  const auto record = Read();
  return record && record->removed;
}

Status NodeFolder::SetRemoved(bool removed) const {
  if (WasRemoved() == removed) return {};
  return Claim().and_then([&](const io::Descriptor& /*lock*/) {
    auto record = Read();
    if (!record) return Status();
    record->has_left = true;
    record->removed = removed;
    return Write(*record);
  });
}

bool NodeFolder::IsHere() const {
  const auto record = Read();
  return !record || record->machine == HostName();
}

std::optional<fs::path> NodeFolder::Original() const {
  const auto record = Read();
  if (!record) return std::nullopt;
  // A copy's record cannot know that its original has moved since. The memory's signature does.
  const auto memory = DataFolder::At(record->memory_folder);
  fs::path last = (memory ? memory->Signer() : std::nullopt).value_or(record->home);
  std::error_code missing;
  if (last.empty() || fs::equivalent(last, path_, missing)) return std::nullopt;
  const auto other = NodeFolder(last).Read();
  if (!other || other->cluster_id != record->cluster_id || other->id != record->id) {
    return std::nullopt;
  }
  return last;
}

bool NodeFolder::IsUnmounted(const NodeRecord& last) const {
  if (last.home != path_ || !last.MayAwaitMount(path_, last.home_mount)) return false;
  if (!LacksItsDevice(path_, last.home_mount, last.home_root)) return false;
  // An earlier start may have left one beneath the mount point, of which the device's is a copy.
  const auto found = Read();
  return !found || found->folder_id != last.folder_id || found->starts < last.starts ||
         (found->starts == last.starts && found->home_mount != last.home_mount);
}

Status NodeFolder::CheckFounding(const NodeRecord& own, const NodeRecord& last) const {
  std::error_code absent;
  const bool differ = own.founding != 0 && last.founding != 0 && own.founding != last.founding;
  if (!differ || own.succeeded.contains(last.founding) || last.DescendsFrom(own.founding) ||
      !fs::exists(ledger_folder() / node::DiskCopy::kName, absent) ||
      (last.succeeded.contains(own.founding) && node::DiskCopyHoldsNothing(ledger_folder()))) {
    return {};
  }
  return Fail(Code::kConflict,
              "{} has the ledger of founding {:016x}, but node {} has since served founding "
              "{:016x} from another folder, which a mount may have covered: export that one's "
              "steps first. --discard then starts the node from this folder",
              Quoted(path_.native()), own.founding, own.id, last.founding);
}

void NodeFolder::CatchUp(NodeRecord& own, const NodeRecord& last) const {
  if (last.founding == 0 || own.founding == last.founding || !last.succeeded.contains(own.founding))
    return;
  if (!last.DescendsFrom(own.founding)) SetLedgerAside(own.founding);
  own.founding = last.founding;
  own.succeeded.insert(last.succeeded.begin(), last.succeeded.end());
  own.unrelated.insert(last.unrelated.begin(), last.unrelated.end());
}

void NodeFolder::SetLedgerAside(FoundingId founding) const {
  const fs::path folder = ledger_folder();
  const std::string aside =
      folder / fmt::format("{}end-of-{:016x}", node::DiskCopy::kAsidePrefix, founding);
  ::rename((folder / node::DiskCopy::kName).c_str(), aside.c_str());
  ::rename((folder / node::DiskCopy::kNoteName).c_str(), (aside + ".note").c_str());
  ::unlink((folder / node::StandingNote::kName).c_str());
}

bool NodeFolder::MayBeCopy() const {
  const auto record = Read();
  if (!record || !record->home.empty() || DataFolder{record->memory_folder}.Signer()) return false;
  return std::ranges::any_of(record->DataFolders(), [&](const DataFolder& data) {
    return data.Exists() && data.path.parent_path() != fs::absolute(path_) &&
           data.origin != DataFolder::OriginOf(ClusterFolder(record->id));
  });
}

std::vector<DataFolder> NodeFolder::OwnData() const {
  const auto read = Read();
  if (!read) return DataFolder::FindIn(fs::absolute(path_));
  const NodeRecord& record = *read;
  std::vector<DataFolder> folders = record.DataFolders();
  if (!IsHere() || Original() || MayBeCopy()) {
    std::erase_if(folders, [&](const DataFolder& data) {
      return data.path.parent_path() != fs::absolute(path_);
    });
  }
  return folders;
}

// A node that stopped in good order had read its copy on disk, and knew at least as much.
node::Holdings NodeFolder::LastWord(const NodeRecord& record) const {
  node::Holdings holdings = record.holdings;
  holdings.founding = record.founding;
  holdings.current = record.stopped && holdings.index > 0;
  if (!holdings.current) holdings.Add(node::Holdings::InDiskCopy(ledger_folder()));
  return holdings;
}

node::Holdings NodeFolder::Inspect() const {
  const auto read = Read();
  if (!read && read.error().code != Code::kUnavailable) return {.doubt = read.error().message};
  const NodeRecord record = read.value_or(NodeRecord{});
  if (record.discarded) return {};
  node::Holdings holdings = LastWord(record);
  if (!IsHere() && !record.stopped && !record.memory_folder.empty()) {
    holdings.Add(
        {.doubt = fmt::format("node {} did not stop in good order, and its files are on {}",
                              record.id, Quoted(record.machine))});
  }
  if (MayBeCopy()) holdings.Add({.doubt = "its data was made for a folder at another path"});
  for (const DataFolder& data : OwnData()) {
    if (data.Exists()) holdings.Add(node::Holdings::In(data.path));
  }
  return holdings;
}

node::Holdings NodeFolder::InspectLedger() const {
  const NodeRecord record = Read().value_or(NodeRecord{});
  if (record.discarded) return {};
  node::Holdings holdings = LastWord(record);
  if (IsHere() && DataFolder{record.memory_folder}.Exists()) {
    holdings.Add(node::Holdings::InLog(record.memory_folder));
  }
  return holdings.LedgerOnly();
}

std::filesystem::path EndedFileOf(const NodeRecord& record) {
  return wire::FoundedFileFor(record.cluster_file)
      .replace_extension(fmt::format(".ended-{}", record.id));
}

Status NodeFolder::Discard(NodeRecord record) const {
  record.stopped = record.discarded = true;
  record.holdings = {};
  // Neither waits on the other's success: flash may have failed, and this folder may have been
  // deleted or moved. A record that is not written only makes `down` more careful.
  std::ignore = Write(record);
  RemoveLedgerFiles(node::PageFileName::kPrefix);
  return RemoveAll(record.DataFolders());
}

Status NodeFolder::RemoveData() const {
  const Status removed = RemoveAll(OwnData());
  RemoveLedger();
  if (auto record = Read()) {
    record->stopped = record->discarded = true;
    record->holdings = {};
    std::ignore = Write(*record);
  }
  return removed;
}

void NodeFolder::RemoveLedgerFiles(std::string_view prefix) const {
  if (!io::IsOwn(ledger_folder())) return;
  for (const fs::path& file : EntriesStartingWith(ledger_folder(), prefix)) ::unlink(file.c_str());
}

// The folder may have been there before, with files of the user's own.
void NodeFolder::RemoveLedger() const {
  if (!io::IsOwn(ledger_folder())) return;
  for (const std::string_view prefix :
       {std::string_view(io::kDraftPrefix), node::DiskCopy::kAsidePrefix,
        node::PageFileName::kPrefix}) {
    RemoveLedgerFiles(prefix);
  }
  for (const char* name : {node::DiskCopy::kName, node::DiskCopy::kNoteName,
                           node::StandingNote::kName, consensus::LogFile::kName}) {
    ::unlink((ledger_folder() / name).c_str());
  }
  ::rmdir(ledger_folder().c_str());
}

Status NodeFolder::Remove() const {
  const auto record = Read();
  // One that is named otherwise is a --state-dir, where such logs may be the user's own.
  const bool made = path_.filename().native().starts_with(kNodePrefix);
  return RemoveData().map([&] {
    if (record && !Original()) {
      ::unlink(record->founded_file.c_str());
      if (!record->cluster_file.empty()) {
        ::unlink(EndedFileOf(*record).c_str());
        ::unlink(RecordNoteFor(record->cluster_file, record->id).c_str());
      }
    }
    if (made) ::unlink(crash_file().c_str());
    for (const char* name : {"node.log", "node.1.log"}) {
      if (made || (record && record->logs_to_file)) ::unlink((path_ / name).c_str());
    }
    ForgetArrival();
    ForgetForwarding();
    ForgetRival();
    wire::RemoveText(path_ / kRunningName);
    wire::RemoveText(path_ / kRecordName);
    for (const char* name : {kLockName, kHiddenLockName}) ::remove((path_ / name).c_str());
    ::rmdir(path_.c_str());
  });
}

bool IsLocalCluster(const fs::path& cluster_folder) {
  const auto has_ports = [](const nlohmann::json& document) -> Result<bool> {
    return document.contains("options") && document.contains("ports");
  };
  return wire::ReadJson(cluster_folder / kLocalFileName, has_ports, wire::Trust::kOwn)
      .value_or(false);
}

fs::path MemoryPlaceOf(const fs::path& cluster_folder) {
  const auto given = [](const nlohmann::json& document) -> Result<std::string> {
    return document.at("options").at("memory_dir").get<std::string>();
  };
  const auto place = wire::ReadJson(cluster_folder / kLocalFileName, given, wire::Trust::kOwn);
  return place && !place->empty() ? fs::path(*place) : kSharedMemory;
}

Status RemoveAll(const std::vector<DataFolder>& folders) {
  Status status;
  for (const DataFolder& folder : folders) {
    if (Status removed = folder.Remove(); status) status = std::move(removed);
  }
  return status;
}

}  // namespace launch
}  // namespace sluice
