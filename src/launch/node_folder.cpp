#include "launch/node_folder.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <set>

#include "launch/machine.h"
#include "launch/process.h"
#include "launch/readiness.h"
#include "wire/settings_file.h"

namespace sluice {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, host, port)

namespace launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeRecord, id, machine, control, run, founders, cluster_id,
                                   memory, memory_folder, flash_folder, removed)

namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordName = "node.json";
constexpr const char* kLockName = "node.lock";
constexpr const char* kOwnerName = "owner";
constexpr std::string_view kNodePrefix = "node-";
constexpr std::string_view kDataPrefix = "sluice-";

using FileLock = struct flock;
constexpr FileLock kWholeFile{.l_type = F_WRLCK, .l_whence = SEEK_SET};

Result<io::Descriptor> OpenLock(const fs::path& folder, int flags) {
  const fs::path path = folder / kLockName;
  io::Descriptor lock(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!lock) return Fail(wire::FileError("open", path, errno));
  return lock;
}

// Empty only if another process has the lock, and `how` says not to wait for it.
std::optional<io::Descriptor> LockFolder(const fs::path& folder, int how) {
  io::Descriptor lock(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (lock && ::flock(lock.get(), how) != 0 && errno == EWOULDBLOCK) return std::nullopt;
  return lock;
}

// Empty if the folder cannot be listed.
std::vector<fs::path> EntriesStartingWith(const fs::path& folder, std::string_view prefix) {
  std::vector<fs::path> found;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); entry != end(entry); entry.increment(error)) {
    if (entry->path().filename().native().starts_with(prefix)) found.push_back(entry->path());
  }
  return found;
}

bool IsNodeFolder(const fs::path& path) {
  std::error_code unreadable;
  return fs::exists(path / kLockName, unreadable);
}

// Data folders are named after their cluster's folder, so they can be found after it is deleted.
std::string DataPrefixFor(const fs::path& cluster_folder) {
  std::error_code unresolved;
  const fs::path folder = fs::weakly_canonical(fs::absolute(cluster_folder), unresolved) / "";
  return fmt::format("{}{:016x}-", kDataPrefix, ChecksumOf(as_bytes(std::span(folder.native()))));
}

Status RemoveTree(const fs::path& path) {
  std::error_code error;
  // Several tasks of a job may be removing the same tree.
  do {
    fs::remove_all(path, error);
  } while (error == std::errc::no_such_file_or_directory);
  if (!error || error == std::errc::not_a_directory) return {};
  return Fail(wire::FileError("remove", path, error.value()));
}

// Whether a node uses this memory from a folder that has moved.
bool IsSignedFor(const fs::path& memory) {
  const auto record = wire::ReadText(memory / kOwnerName).and_then([](const std::string& owner) {
    return NodeFolder(owner).Read();
  });
  return record && record->memory_folder == memory;
}

// This includes memory whose node's folder was deleted, or taken over from another machine.
std::vector<fs::path> SharedMemoryOf(const fs::path& cluster_folder) {
  std::vector<fs::path> found = EntriesStartingWith(kSharedMemory, DataPrefixFor(cluster_folder));
  std::erase_if(found, [](const fs::path& folder) {
    struct stat info {};
    return ::lstat(folder.c_str(), &info) != 0 || info.st_uid != ::geteuid() || IsSignedFor(folder);
  });
  return found;
}

// The machines that have nodes of the cluster. If there are none, its files are removed.
std::vector<std::string> RemoveClusterFilesIfLast(const fs::path& cluster_folder) {
  const fs::path cluster_file = cluster_folder / kClusterFileName;
  const auto cluster = wire::ReadClusterFile(cluster_file);
  std::set<std::string> machines;
  for (const NodeFolder& node : NodeFolder::FindAll(cluster_folder)) {
    const auto record = node.Read();
    if (record && cluster && record->cluster_id == cluster->credentials.cluster_id) {
      machines.insert(record->machine);
    }
  }
  if ((cluster || IsLocalCluster(cluster_folder)) && machines.empty()) {
    for (const fs::path& file :
         {cluster_file, wire::KeyFileFor(cluster_file), cluster_folder / kLocalFileName}) {
      ::unlink(file.c_str());
    }
  }
  return {machines.begin(), machines.end()};
}

}  // namespace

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

std::optional<pid_t> NodeFolder::Pid() const {
  const auto lock = OpenLock(path_, O_RDONLY);
  FileLock holder = kWholeFile;
  if (!lock || ::fcntl(lock->get(), F_GETLK, &holder) != 0) return std::nullopt;
  if (holder.l_type == F_UNLCK || holder.l_pid <= 0) return std::nullopt;
  return holder.l_pid;
}

Result<NodeRecord> NodeFolder::Read() const {
  return wire::ReadJson(path_ / kRecordName, [&](const nlohmann::json& document) {
    auto record = document.get<NodeRecord>();
    for (std::string* folder : {&record.memory_folder, &record.flash_folder}) {
      const fs::path inside = path_ / fs::path(*folder).filename();
      std::error_code unreadable;
      if (!folder->empty() && fs::exists(inside, unreadable)) *folder = fs::absolute(inside);
    }
    return Result<NodeRecord>(std::move(record));
  });
}

Status NodeFolder::Write(const NodeRecord& record) const {
  return wire::WriteJson(path_ / kRecordName, record);
}

bool NodeFolder::WasRemoved() const {
  const auto record = Read();
  return record && record->removed;
}

Status NodeFolder::SetRemoved(bool removed) const {
  if (WasRemoved() == removed) return {};
  return Claim().and_then([&](const io::Descriptor& /*lock*/) {
    auto record = Read();
    if (!record) return Status();
    record->removed = removed;
    return Write(*record);
  });
}

bool NodeFolder::IsHere() const {
  const auto record = Read();
  return !record || record->machine == HostName();
}

std::string NodeFolder::DataFolderName(const NodeRecord& record, std::string_view kind) const {
  const bool in_cluster_folder = path_ == In(path_.parent_path(), record.id).path();
  return fmt::format("{}{}-{}-{}", DataPrefixFor(in_cluster_folder ? path_.parent_path() : path_),
                     record.cluster_id, record.id, kind);
}

Status NodeFolder::SignMemoryIfMoved(const NodeRecord& record) const {
  const fs::path memory = record.memory_folder;
  if (memory.filename() == DataFolderName(record, "memory")) return {};
  return wire::WriteText(memory / kOwnerName, fs::absolute(path_).native());
}

Status NodeFolder::RemoveData() const { return RemoveDataFolders(Read().value_or(NodeRecord{})); }

Status NodeFolder::Remove() const {
  return RemoveData().map([&] {
    for (const char* name : {kRecordName, "node.log", "node.1.log", "crash.log", kLockName}) {
      ::unlink((path_ / name).c_str());
    }
    ::rmdir(path_.c_str());
  });
}

bool IsLocalCluster(const fs::path& cluster_folder) {
  const auto has_ports = [](const nlohmann::json& document) -> Result<bool> {
    return document.contains("options") && document.contains("ports");
  };
  return wire::ReadJson(cluster_folder / kLocalFileName, has_ports).value_or(false);
}

io::Descriptor TakeTurn(const fs::path& folder) {
  return LockFolder(folder, LOCK_EX).value_or(io::Descriptor());
}

Status RemoveDataFolder(const fs::path& folder) {
  return folder.filename().native().starts_with(kDataPrefix) ? RemoveTree(folder) : Status();
}

Status RemoveDataFolders(const NodeRecord& record) {
  return RemoveDataFolder(record.memory_folder).and_then([&] {
    return RemoveDataFolder(record.flash_folder);
  });
}

Status CreatePrivateFolder(const fs::path& path) {
  struct stat info {};
  if ((::mkdir(path.c_str(), 0700) != 0 && errno != EEXIST) || ::lstat(path.c_str(), &info) != 0) {
    return Fail(wire::FileError("create", path, errno));
  }
  if (info.st_uid == ::geteuid()) return {};
  return Fail(Code::kDenied, "{} belongs to another user", Quoted(path.native()));
}

Status CreateFolders(const fs::path& path) {
  std::error_code error;
  fs::create_directories(path, error);
  if (error) return Fail(wire::FileError("create", path, error.value()));
  return {};
}

void SeeOff(const fs::path& cluster_file, NodeId node, bool drained) {
  const fs::path cluster_folder = wire::ClusterFileIn(cluster_file).parent_path();
  const std::optional<io::Descriptor> turn =
      IsLocalCluster(cluster_folder) ? LockFolder(cluster_folder / ".", LOCK_SH | LOCK_NB)
                                     : io::Descriptor();
  const NodeFolder folder = NodeFolder::In(cluster_folder, node);
  const auto record = folder.Read();
  const auto cluster = wire::ReadClusterFile(cluster_file);
  if (!record || !cluster || record->cluster_id != cluster->credentials.cluster_id) return;
  if (!folder.IsHere()) return;
  // The node is out of the cluster however these end.
  if (const auto pid = folder.Pid()) {
    std::ignore = Retry(5s, [&]() -> Status {
      if (IsAlive(*pid)) return Fail(Code::kNotYet, "node {} is still running", node);
      return {};
    });
    if (!folder.WasRemoved()) return;  // That process may have joined anew.
  }
  // A node that `up` or `add` has just started would find its folder claimed, and die. Waiting for
  // the turn is no better, since the folder may be a new member's by then.
  if (!turn) return;
  std::ignore = folder.SetRemoved(true)
                    .and_then([&] { return folder.Claim(); })
                    .and_then([&](const io::Descriptor& /*lock*/) {
                      return drained && folder.WasRemoved() ? folder.RemoveData() : Status();
                    });
}

Result<std::vector<std::string>> TakeDown(const fs::path& cluster_folder) {
  std::vector<NodeFolder> nodes = NodeFolder::FindAll(cluster_folder);
  std::erase_if(nodes, [](const NodeFolder& node) { return !node.IsHere(); });
  std::set<pid_t> pids;
  for (const NodeFolder& node : nodes) {
    if (const auto pid = node.Pid()) pids.insert(*pid);
  }
  for (const fs::path& memory : SharedMemoryOf(cluster_folder)) {
    if (const auto pid = NodeFolder(memory).Pid()) pids.insert(*pid);
  }
  Status status = EndProcesses(std::vector(pids.begin(), pids.end()), SIGTERM);
  if (!status) return Fail(status.error());
  // One failed device must not keep the rest from being freed.
  const auto note = [&](Status removed) {
    if (status) status = std::move(removed);
  };
  for (const NodeFolder& node : nodes) note(node.Remove());
  for (const fs::path& memory : SharedMemoryOf(cluster_folder)) note(RemoveTree(memory));
  return status.map([&] { return RemoveClusterFilesIfLast(cluster_folder); });
}

}  // namespace launch
}  // namespace sluice
