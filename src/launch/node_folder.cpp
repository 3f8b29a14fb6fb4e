#include "launch/node_folder.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "launch/machine.h"
#include "wire/settings_file.h"

namespace sluice {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Address, host, port)

namespace node {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Holdings, index, oldest_live, step_count, steps, newest_stored,
                                   doubt)

}  // namespace node

namespace launch {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(NodeRecord, id, machine, home, control, networks,
                                                run, founders, cluster_id, memory, memory_folder,
                                                flash_folder, removed, has_left, stopped, holdings,
                                                founding, founded_file)

namespace {

namespace fs = std::filesystem;

constexpr const char* kRecordName = "node.json";
constexpr const char* kLockName = "node.lock";
constexpr std::string_view kNodePrefix = "node-";

using FileLock = struct flock;
constexpr FileLock kWholeFile{.l_type = F_WRLCK, .l_whence = SEEK_SET};

Result<io::Descriptor> OpenLock(const fs::path& folder, int flags) {
  const fs::path path = folder / kLockName;
  io::Descriptor lock(::open(path.c_str(), flags | O_CLOEXEC, 0600));
  if (!lock) return Fail(wire::FileError("open", path, errno));
  return lock;
}

bool IsNodeFolder(const fs::path& path) {
  std::error_code unreadable;
  return fs::exists(path / kLockName, unreadable);
}

}  // namespace

std::vector<DataFolder> NodeRecord::DataFolders() const {
  std::vector<DataFolder> folders;
  for (const std::string& path : {memory_folder, flash_folder}) {
    if (auto folder = DataFolder::At(path)) folders.push_back(std::move(*folder));
  }
  return folders;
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
  if (!record || record->memory_folder != data.path || !folder.IsHere()) return std::nullopt;
  return folder;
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

std::vector<DataFolder> NodeFolder::OwnData() const {
  const NodeRecord record = Read().value_or(NodeRecord{});
  std::vector<DataFolder> folders = record.DataFolders();
  // A node of release 0.1 leaves no path behind. Its lock still shows that it runs from elsewhere.
  const auto runs_elsewhere = [&] {
    if (!record.home.empty() || record.memory_folder.empty()) return false;
    const auto user = NodeFolder(record.memory_folder).Pid();
    return user && user != Pid();
  };
  if (Original() || runs_elsewhere()) {
    std::erase_if(folders, [&](const DataFolder& data) {
      return data.path.parent_path() != fs::absolute(path_);
    });
  }
  return folders;
}

node::Holdings NodeFolder::Inspect() const {
  const auto record = Read();
  if (!record) return {};
  if (!IsHere()) {
    if (record->stopped || record->memory_folder.empty()) return record->holdings;
    return {.doubt = fmt::format("node {} did not stop in good order, and its files are on {}",
                                 record->id, Quoted(record->machine))};
  }
  node::Holdings holdings;
  for (const DataFolder& data : OwnData()) {
    if (!data.Exists()) continue;
    holdings.Add(record->holdings);
    holdings.Add(node::Holdings::In(data.path));
  }
  // It names the steps that a reboot has left on flash. Otherwise it may only be out of date.
  if (holdings.Unreleased()) holdings.Add(node::Holdings::InDiskCopy(ledger_folder()));
  return holdings;
}

Status NodeFolder::RemoveData(std::vector<DataFolder> folders) const {
  folders.push_back({ledger_folder()});
  return RemoveAll(folders);
}

Status NodeFolder::Remove() const {
  return RemoveData().map([&] {
    if (const auto record = Read(); record && !Original()) ::unlink(record->founded_file.c_str());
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

Status RemoveAll(const std::vector<DataFolder>& folders) {
  Status status;
  for (const DataFolder& folder : folders) {
    if (Status removed = folder.Remove(); status) status = std::move(removed);
  }
  return status;
}

}  // namespace launch
}  // namespace sluice
