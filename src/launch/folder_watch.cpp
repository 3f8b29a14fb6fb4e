#include "launch/folder_watch.h"

#include <algorithm>

#include "base/text.h"
#include "io/ownership.h"
#include "launch/spill_files.h"
#include "launch/turn.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLookPeriod = 200ms;
// A folder that is being copied into place is left alone until it has stayed the same for so long.
constexpr Duration kSettleTime = 600ms;

std::string NotMounted(const fs::path& folder, const std::string& mount_point) {
  const std::string cause =
      MountPointOf(folder) == mount_point
          ? fmt::format("the volume {} is now {}, as when its host lacks a device",
                        Quoted(mount_point), Quoted(MountRootOf(folder)))
          : "nothing is mounted on " + Quoted(mount_point);
  return fmt::format(
      "{} is absent, since {}: mount the device, or restart the node with --discard to do without "
      "it{}",
      Quoted(folder.native()), cause,
      CountSpillFiles(folder) > 0 ? ", and take the copy there, which may be older" : "");
}

std::string LeadsElsewhere(const fs::path& path) {
  return fmt::format("{} no longer leads to the node's folder: put that back, or restart the node",
                     Quoted(path.native()));
}

Status CheckMayRestart(const NodeRecord& record, node::ArenaPlace arena) {
  if (arena == node::ArenaPlace::kDeleted) return RemakeMemoryFolder(record);
  if (node::ArenaBytes(record.memory_folder).value_or(0) != 0) return {};
  return Fail(Code::kConflict, "its arena in {} is gone, and would not outlive a restart",
              Quoted(record.memory_folder));
}

}  // namespace

Status FolderWatch::Start() {
  const NodeRecord record = record_();
  missed_flash_ = !record.missing_flash.empty();
  if (!paths_.flash_place.empty() && record.FindsItsFlash()) {
    if (Status held = HoldFlash(record); !held) return held;
  }
  trouble_ = Look(record).Trouble();
  return io::Thread::Start([this] { Run(); }).map([&](io::Thread thread) {
    thread_ = std::move(thread);
  });
}

Status FolderWatch::HoldFlash(const NodeRecord& record) {
  return TakeTurn(record.flash_folder, 10s).map([&](io::Descriptor turn) {
    flash_turn_ = std::move(turn);
    flash_.emplace(record.flash_folder);
  });
}

node::FolderTrouble FolderWatch::Trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

bool FolderWatch::WantsRestart() const {
  const std::scoped_lock lock(mutex_);
  return prepared_.has_value();
}

void FolderWatch::Run() {
  Sight last;
  Instant since = std::chrono::steady_clock::now();
  std::unique_lock lock(mutex_);
  while (!prepared_ && !woken_.wait_for(lock, kLookPeriod, [this] { return stopping_; })) {
    lock.unlock();
    FollowDeletedFlash();
    WriteFlashNote();
    const NodeRecord record = record_();
    const Sight sight = Look(record);
    NoteRival(sight, record);
    const Instant now = std::chrono::steady_clock::now();
    if (std::exchange(last, sight) != sight) since = now;
    const bool due = sight.CallsForRestart() && now - since >= kSettleTime;
    const Status ready =
        !due ? Status()
             : CheckClusterFile(record)
                   .and_then([&] { return CheckMayRestart(record, paths_.arena()); })
                   .and_then([&] { return Prepare(sight, record); });
    lock.lock();
    trouble_ = sight.Trouble();
    if (!ready) trouble_.cause += fmt::format(". It cannot go on there: {}", ready.error().message);
    if (due && ready) prepared_ = sight;
  }
}

// The next write creates the folder again, and the store finds that its files are gone.
void FolderWatch::FollowDeletedFlash() {
  if (!flash_ || !flash_->WasDeleted() || writing_note_) return;
  if (io::IsForeign(record_().flash_folder) && !record_().LacksFlashDevice()) rename_flash_();
  if (DataFolder{record_().flash_folder}.Exists() && HoldFlash(record_()))
    std::ignore = paths_.flash_note->Write(flash_->Reach());
}

// On a thread of its own, so that the watch goes on while the flash hangs.
void FolderWatch::WriteFlashNote() {
  if (!flash_ || flash_->WasDeleted() || !paths_.flash_note->HasChanged()) return;
  if (writing_note_.exchange(true)) return;
  auto writer = io::Thread::Start([this, folder = flash_->Reach()] {
    paths_.flash_note->WriteChanges(folder);
    writing_note_ = false;
  });
  if (writer) {
    note_writer_ = std::move(*writer);
  } else {
    writing_note_ = false;
  }
}

// The next look tries again.
void FolderWatch::NoteRival(const Sight& sight, const NodeRecord& record) const {
  if (sight.state.is_rival) std::ignore = paths_.state.WriteRival(record);
}

void FolderWatch::Stop() {
  {
    const std::scoped_lock lock(mutex_);
    stopping_ = true;
  }
  woken_.notify_all();
  thread_.Join();
  note_writer_.Join();
  if (flash_) paths_.flash_note->WriteChanges(flash_->Reach());
}

FolderWatch::Sight FolderWatch::Look(const NodeRecord& record) const {
  Sight sight{LookAtState(record), LookAtFlash(record), LookAtMemory(record)};
  const bool inside = paths_.flash_place == paths_.state.path();
  if (sight.state.way == Way::kStay && !sight.state.trouble.empty()) {
    // Another start would have no record to go by, unless this one had none either.
    const bool found = !inside && !flash_ && record.FindsItsFlash();
    if (paths_.held_state != nullptr || !found) sight.flash.way = Way::kStay;
    if (paths_.held_state != nullptr || sight.state.is_rival) sight.memory.way = Way::kStay;
  } else if (sight.state.way != Way::kStay && inside && sight.flash.way == Way::kStay) {
    sight.flash.way = Way::kMoveIn;
  }
  // Another start would give up waiting for flash that this one still holds.
  if (flash_ && sight.flash.way == Way::kStay && !flash_->IsAtItsPath() && !flash_->WasDeleted())
    sight.memory.way = Way::kStay;
  if (!sight.CallsForRestart()) return sight;
  std::error_code absent;
  if (sight.state.way == Way::kReturn) {
    sight.changed_at.push_back(fs::last_write_time(paths_.state.ledger_folder(), absent));
  }
  for (const DataFolder& folder : record.FindFlash(paths_.flash_place)) {
    if (flash_ && flash_->IsAtItsPath() && folder.path == record.flash_folder) continue;
    sight.changed_at.push_back(fs::last_write_time(folder.path, absent));
  }
  return sight;
}

FolderWatch::Finding FolderWatch::LookAtState(const NodeRecord& record) const {
  const HeldFolder* const held = paths_.held_state;
  if (held != nullptr && held->IsAtItsPath()) return {};
  const fs::path& path = paths_.state.path();
  if (paths_.state.IsUnmounted(record)) return {NotMounted(path, record.home_mount)};
  const auto found = paths_.state.Read();
  if (!found && found.error().code == Code::kUnavailable) {
    const bool vacant = held == nullptr || held->WasDeleted() || held->PathHasChangedMounts();
    return {LeadsElsewhere(path), vacant ? Way::kMoveIn : Way::kStay};
  }
  if (!found || found->cluster_id != record.cluster_id || found->id != record.id) {
    return {LeadsElsewhere(path)};
  }
  const Status related = paths_.state.CheckFounding(*found, record);
  if (related) return {LeadsElsewhere(path), Way::kReturn};
  return {.trouble = related.error().message, .is_rival = true};
}

FolderWatch::Finding FolderWatch::LookAtFlash(const NodeRecord& record) const {
  if (paths_.flash_place.empty()) return {};
  const DataFolder home{record.flash_folder};
  const bool deleted = flash_ && flash_->WasDeleted();
  const bool there = flash_ && flash_->IsAtItsPath();
  if (there && !missed_flash_) return {};
  if (record.AwaitsFlashDevice()) return {NotMounted(home.path, record.flash_mount)};

  Finding finding;
  if (!there && !deleted) {
    const bool vacant = !flash_ || flash_->PathHasChangedMounts();
    finding = {LeadsElsewhere(home.path), vacant ? Way::kMoveIn : Way::kStay,
               flash_ && flash_->PathIsOnItsMount()};
  } else if (!record.missing_flash.empty()) {
    finding.trouble = fmt::format(
        "{} is missing, or covered by a mount, and steps may need it: put it back, or restart the "
        "node with the --flash-dir that it was moved to, or with --discard",
        Quoted(*record.missing_flash.begin()));
  }
  const auto is_new = [&](const DataFolder& folder) { return !there || folder.path != home.path; };
  if (!deleted && std::ranges::any_of(record.FindFlash(paths_.flash_place), is_new)) {
    finding.way = Way::kReturn;
  }
  return finding;
}

FolderWatch::Finding FolderWatch::LookAtMemory(const NodeRecord& record) const {
  const node::ArenaPlace place = paths_.arena();
  if (place == node::ArenaPlace::kInPlace) return {};
  const std::string folder = Quoted(record.memory_folder);
  if (place == node::ArenaPlace::kElsewhere) {
    return {fmt::format(
        "{} no longer leads to its memory, so a restart would empty it: put that folder back",
        folder)};
  }
  return {fmt::format(
              "its memory in {} was deleted, as by RemoveIPC at a logout, and must be written back",
              folder),
          Way::kMoveIn};
}

Status FolderWatch::CheckClusterFile(const NodeRecord& record) const {
  const auto cluster = wire::ReadOwnClusterFile(paths_.cluster_file);
  if (!cluster) return Fail(cluster.error());
  if (cluster->credentials.cluster_id != record.cluster_id) {
    return Fail(Code::kConflict, "{} is another cluster's", Quoted(paths_.cluster_file.native()));
  }
  return {};
}

Status FolderWatch::Prepare(const Sight& sight, const NodeRecord& record) const {
  if (sight.flash.way != Way::kStay && flash_ && !flash_->IsAtItsPath()) {
    Status fits = CheckRoomForCopy(flash_->Reach(),
                                   NextFlash(record).value_or(DataFolder{paths_.flash_place}).path,
                                   paths_.flash_place);
    if (!fits) return fits;
  }
  Status made = sight.state.way == Way::kStay ? Status() : PrepareState(sight.state.way, record);
  if (!made || sight.flash.way != Way::kMoveIn) return made;
  return CreateFolders(paths_.flash_place).and_then([&] {
    return CreatePrivateFolder(record.NameNewFlash(paths_.flash_place));
  });
}

Status FolderWatch::PrepareState(Way way, const NodeRecord& record) const {
  auto next = way == Way::kReturn ? paths_.state.Read() : record;
  if (!next) return Fail(next.error());
  if (way == Way::kMoveIn) next->folder_id = RandomId();
  paths_.state.CatchUp(*next, record);
  next->starts = std::max(next->starts, record.starts) + 1;
  next->flash_starts = std::max(next->flash_starts, record.flash_starts);
  next->format = std::max(next->format, record.format);
  next->moved_in_running = true;
  next->memory = record.memory;
  next->memory_folder = record.memory_folder;
  next->memory_site = record.memory_site;
  next->misses_memory_of = record.misses_memory_of;
  return paths_.state.Create().and_then([&] { return paths_.state.Write(*next); });
}

// A later start before the mount would take the covered folder for the node's own.
Status FolderWatch::LeaveForwarding() const {
  return paths_.state.Read().and_then([&](NodeRecord next) {
    next.home_mount = MountPointOf(paths_.state.path());
    next.home_root = MountRootOf(paths_.state.path());
    if (paths_.flash_place == paths_.state.path()) {
      next.flash_folder = next.NameNewFlash(paths_.flash_place);
    }
    return NodeFolder(paths_.held_state->Reach()).WriteForwarding(next);
  });
}

// The originals stay, in case the device that covers them is taken away again.
Status FolderWatch::Finish() {
  const NodeRecord record = record_();
  if (!prepared_) {
    prepared_ = Look(record);
    NoteRival(*prepared_, record);
    if (!prepared_->CallsForRestart()) return {};
    Status ready = CheckClusterFile(record).and_then([&] { return Prepare(*prepared_, record); });
    if (!ready) return ready;
  }
  if (prepared_->state.way != Way::kStay && paths_.held_state != nullptr) {
    std::ignore = LeaveForwarding();  // The folder may be gone.
  }
  if (prepared_->flash.way == Way::kStay || !flash_ || flash_->IsAtItsPath()) return {};
  const std::optional<DataFolder> into = NextFlash(record);
  if (!into) return {};
  record.TakeOverFlash(*into);
  return CopySpillFiles(flash_->Reach(), into->path);
}

std::optional<DataFolder> FolderWatch::NextFlash(const NodeRecord& record) const {
  const std::vector<DataFolder> found = record.FindFlash(paths_.flash_place);
  if (found.empty()) return std::nullopt;
  const DataFolder same{record.flash_folder};
  return same.Exists() ? same : found.front();
}

}  // namespace sluice::launch
