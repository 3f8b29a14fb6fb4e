#include "node/holdings.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <fstream>

#include "base/text.h"
#include "consensus/log_file.h"
#include "core/recovery/salvage.h"
#include "core/views.h"
#include "io/descriptor.h"
#include "migration/migration.h"
#include "node/arena_file.h"
#include "node/replication/disk_copy.h"
#include "store/arena/arena.h"
#include "store/flash/segment.h"
#include "wire/settings_file.h"

namespace sluice::node {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kMaxNamedSteps = 8;

// Opening a real directory would create it, and remove the drafts of a node that is writing there.
class ReadOnlyFolder final : public io::Directory {
 public:
  explicit ReadOnlyFolder(fs::path path) : path_(std::move(path)) {}

  Result<std::vector<File>> List() override {
    std::vector<File> files;
    std::error_code error;
    for (fs::directory_iterator entry(path_, error); entry != end(entry); entry.increment(error)) {
      std::error_code not_a_file;
      const std::uint64_t bytes = entry->file_size(not_a_file);
      if (!not_a_file) files.push_back({entry->path().filename(), bytes});
    }
    if (!error || error == std::errc::no_such_file_or_directory) return files;
    return Fail(wire::FileError("list", path_, error.value()));
  }
  Status Read(const std::string& name, std::uint64_t offset, ByteSpan into) override {
    std::ifstream file(path_ / name, std::ios::binary);
    file.seekg(static_cast<std::streamoff>(offset));
    if (file.read(reinterpret_cast<char*>(into.data()), std::ssize(into))) return {};
    return Fail(wire::FileError("read", path_ / name, errno));
  }
  Status Write(const std::string& /*name*/, ByteView /*contents*/) override { return Refuse(); }
  Status Append(const std::string& /*name*/, ByteView /*more*/) override { return Refuse(); }
  Status Sync(const std::string& /*name*/) override { return Refuse(); }
  Status Remove(const std::string& /*name*/) override { return Refuse(); }
  Result<std::uint64_t> FreeBytes() override { return 0; }

 private:
  static Status Refuse() { return Fail(Code::kDenied, "the folder is only being looked at"); }

  fs::path path_;
};

// Takes a log's snapshot, and is no part of any group.
struct Onlooker final : consensus::Host {
  void Send(NodeId /*to*/, Bytes /*message*/) override {}
  [[nodiscard]] LogIndex Applied() const override { return ledger.state().index; }
  void Apply(LogIndex /*index*/, ByteView entry) override { ledger.ApplyEntry(entry, {}); }
  [[nodiscard]] Bytes Snapshot() const override { return {}; }
  void Restore(ByteView snapshot) override { restored = ledger.Restore(snapshot); }
  [[nodiscard]] bool InTouch() const override { return false; }
  [[nodiscard]] consensus::Disk OnDisk() const override { return {}; }
  void Pledge(std::uint64_t /*ballot*/) override {}
  [[nodiscard]] bool OutlastLosses(const std::set<NodeId>& /*nodes*/) const override {
    return true;
  }
  [[nodiscard]] bool MayHaveBeenLeftBehind(const consensus::Disks& /*disks*/) const override {
    return false;
  }
  consensus::Roster RosterFor(const std::set<NodeId>& /*members*/,
                              std::span<const ByteView> /*unapplied*/) override {
    return {};
  }
  Bytes Salvage(std::span<const ByteView> /*unapplied*/, const consensus::Disks& /*disks*/,
                const consensus::Lack& /*lack*/, LogIndex /*first_index*/) override {
    return {};
  }

  core::Ledger ledger{migration::Open};
  Result<bool> restored = false;
};

Holdings InArena(const fs::path& folder) {
  const Result<std::uint64_t> size = ArenaBytes(folder);
  if (!size) return {.doubt = size.error().message};
  const std::uint64_t bytes = *size;
  if (bytes == 0) return {};
  const fs::path path = ArenaIn(folder);
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  void* const start = ::mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return {.doubt = wire::FileError("read", path, errno).message};
  const ByteSpan memory(static_cast<std::byte*>(start), bytes);
  Holdings holdings{.newest_stored = store::Arena(memory, 0).NewestGeneration()};
  if (const Status known = store::CheckLabel(memory); !known)
    holdings.doubt = known.error().message;
  ::munmap(start, bytes);
  return holdings;
}

}  // namespace

Holdings Holdings::Of(const ClusterStatus& status) {
  Holdings holdings;
  if (status.keeps_lost_files && !status.missing_nodes.empty()) holdings.doubt = status.awaiting;
  for (const BufferStatus& buffer : status.buffers) {
    if (!HasPuts(buffer)) continue;
    const bool only_kept = IsOnlyKept(buffer);
    if (only_kept || ++holdings.step_count > kMaxNamedSteps) continue;
    holdings.steps.push_back(fmt::format("step {} of {}", buffer.step, Quoted(buffer.stream)));
  }
  return holdings;
}

Holdings Holdings::Of(const core::State& state) {
  Holdings holdings = Of(core::StatusOf(state));
  holdings.index = state.index;
  holdings.founding = state.founding();
  const auto oldest = std::ranges::find_if(state.steps, [](const auto& entry) {
    return !entry.second.complete() || !core::AllReleased(entry.second);
  });
  holdings.oldest_live = oldest == state.steps.end() ? state.next_generation() : oldest->first;
  return holdings;
}

Holdings Holdings::In(const fs::path& data_folder) {
  const auto files = ReadOnlyFolder(data_folder).List();
  if (!files) return {.doubt = files.error().message};
  Holdings holdings = InLog(data_folder);
  holdings.Add(InArena(data_folder));
  for (const auto& [name, bytes] : *files) {
    if (const auto segment = store::SegmentName::Parse(name)) {
      holdings.Add({.newest_stored = segment->newest});
    }
  }
  return holdings;
}

Holdings Holdings::InLog(const fs::path& memory_folder) {
  ReadOnlyFolder directory(memory_folder / "log");
  Onlooker onlooker;
  consensus::LogFile file(directory, onlooker);
  if (const Status loaded = file.Load(); !loaded) return {.doubt = loaded.error().message};
  if (!onlooker.restored) return {.doubt = onlooker.restored.error().message};
  const consensus::Log& log = file.log();
  // A former voter's log lists steps that may have been freed long ago.
  if (log.empty() || file.witnessed() > log.last().index) return {};
  // The file does not say which entries were committed, so any may have been acknowledged.
  while (onlooker.Applied() < log.last().index) {
    onlooker.Apply(onlooker.Applied() + 1, log.After(onlooker.Applied()).front().data);
  }
  onlooker.ledger.EndMigration();
  Holdings holdings = Of(onlooker.ledger.state());
  holdings.current = true;
  return holdings;
}

Holdings Holdings::InDiskCopy(const fs::path& ledger_folder) {
  ReadOnlyFolder directory(ledger_folder);
  const Result<core::Ledger> ledger = DiskCopy::Read(directory);
  if (!ledger) return {.doubt = ledger.error().message};
  return ledger->state().index > 0 ? Of(ledger->state()) : Holdings();
}

bool DiskCopyHoldsNothing(const fs::path& ledger_folder) {
  ReadOnlyFolder directory(ledger_folder);
  const Result<core::Ledger> ledger = DiskCopy::Read(directory);
  return ledger && !core::NeedsItsDisks(ledger->state());
}

void Holdings::Add(Holdings other) {
  const bool both = index != 0 && other.index != 0;
  const bool apart = both && (mixed || other.mixed ||
                              (founding != 0 && other.founding != 0 && founding != other.founding));
  if (apart ? other.step_count > step_count : other.index > index) std::swap(*this, other);
  if (apart) oldest_live = std::min(oldest_live, other.oldest_live);
  mixed |= apart;
  newest_stored = std::max(newest_stored, other.newest_stored);
  current |= other.current;
  if (doubt.empty()) doubt = std::move(other.doubt);
}

bool Holdings::Unreleased() const {
  return step_count > 0 || !doubt.empty() ||
         (newest_stored != Generation{} && newest_stored >= oldest_live);
}

std::string Holdings::Describe() const {
  if (step_count > 0) {
    return fmt::format(
        "{} unreleased {} ({}{})", step_count, step_count == 1 ? "step" : "steps",
        fmt::join(steps, ", "),
        step_count > steps.size() ? fmt::format(" and {} more", step_count - steps.size()) : "");
  }
  if (!doubt.empty()) return fmt::format("data that may be unreleased steps ({})", doubt);
  return Unreleased() ? "parts of steps that may be unreleased" : "no unreleased step";
}

}  // namespace sluice::node
