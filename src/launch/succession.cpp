#include "launch/succession.h"

#include <algorithm>

#include "base/text.h"
#include "launch/addresses.h"
#include "launch/founding_notes.h"
#include "launch/machine.h"
#include "launch/mounts.h"
#include "node/arena_file.h"

namespace sluice::launch {
namespace {

namespace fs = std::filesystem;

Status CheckMayStartWithout(const Stake& stake, std::string_view cause, std::string_view or_else) {
  const node::Holdings at_risk = Examine(stake).at_risk;
  if (!at_risk.Unreleased()) return {};
  return Fail(Code::kConflict, "{}, and its cluster holds {}: {}. --discard starts it regardless",
              cause, at_risk.Describe(), or_else);
}

std::optional<NodeRecord> NoteOf(const NodeOptions& options, const wire::ClusterFile& cluster) {
  if (options.Meets()) return std::nullopt;
  auto note = ReadRecordNote(options.cluster_file, options.id);
  if (!note || note->cluster_id != cluster.credentials.cluster_id) return std::nullopt;
  const FoundingNotes notes(wire::ClusterFileIn(options.cluster_file), /*is_own=*/false, *note);
  note->starts = notes.StartsOr(note->starts);
  return note;
}

// Its machine, that is. What an earlier stay left here has the same path, but not the signature.
bool WasOnlyRenamed(const NodeRecord& last) {
  return DataFolder{last.memory_folder}.WasSignedOn(last.signed_on);
}

class Succession {
 public:
  Succession(const NodeOptions& options, const NodeFolder& folder,
             const std::optional<wire::ClusterFile>& cluster)
      : options_(options), folder_(folder), cluster_(cluster), last_(folder.Read()) {}

  Result<Inheritance> Run() {
    if (!last_ && last_.error().code != Code::kUnavailable && Careful()) return Fail(last_.error());
    const bool resumes = last_ && (!options_.Meets() || last_->run == options_.run);
    return (resumes ? Resume() : Begin())
        .and_then([&] { return NeedsRoom(resumes) ? MakeRoom() : Status(); })
        .and_then([&] { return record_.memory_folder.empty() ? FindUnrecorded() : FindRecorded(); })
        .and_then(
            [&] { return CheckIsIn("--memory-dir", options_.memory_dir, record_.memory_folder); })
        .and_then([&] { return CheckFlashIsInItsPlace(); })
        .and_then([&] { return resumes && !options_.Meets() ? CheckAgainstNotes() : Status(); })
        .map([&] {
          const DataFolder flash{record_.flash_folder};
          if (!flash.Exists() && IsCovered(flash.path, record_.flash_mount)) {
            record_.missing_flash.insert(flash.path);
          }
          if (resumes && !last_->MayAwaitMount(flash.path, record_.flash_mount))
            record_.flash_mount.clear();
          // Beside the record, it has moved with it.
          if (!flash.path.empty() && flash.path.parent_path() == record_.home) {
            record_.flash_folder = folder_.path() / fs::path(record_.flash_folder).filename();
            record_.flash_mount.clear();
          }
          record_.machine = HostName();
          record_.home = folder_.path();
          record_.home_mount = MountPointOf(folder_.path());
          record_.home_root = MountRootOf(folder_.path());
          return heir_;
        });
  }

  Result<Inheritance> GoOnFrom(NodeRecord note) {
    record_ = std::move(note);
    return CheckIdIsFree(1s).map([&] { return heir_; });
  }

 private:
  [[nodiscard]] bool Careful() const { return options_.unreleased == Unreleased::kRefuse; }

  [[nodiscard]] Stake OwnStake() const {
    return {.cluster_id = cluster_ ? cluster_->credentials.cluster_id : record_.cluster_id,
            .folder = folder_.ClusterFolder(options_.id),
            .refilled = true,
            .cluster_file = options_.cluster_file};
  }

  Status Resume() {
    const NodeRecord& last = *last_;
    const bool changes_host = options_.Meets() && last.machine != HostName();
    const bool same =
        options_.Meets() ? last.founders == options_.founders &&
                               (!changes_host || WasOnlyRenamed(last) || IsMissedByItsCluster(last))
                         : last.cluster_id == OwnStake().cluster_id;
    if (!same || last.id != options_.id) {
      return Fail(Code::kConflict, "{} belongs to node {} on {}, of a cluster set up otherwise: {}",
                  Quoted(folder_.path().native()), last.id, Quoted(last.machine),
                  options_.Meets() ? "give this run another name with --run"
                                   : "choose another --state-dir, or clear it with `sluice down`");
    }
    if (const auto original = folder_.Original()) {
      return Fail(Code::kConflict,
                  "{} is a copy of {}, whose data it would take: start the node there, or delete "
                  "that folder if this one replaces it",
                  Quoted(folder_.path().native()), Quoted(original->native()));
    }
    if (Careful() && folder_.MayBeCopy()) {
      return Fail(Code::kConflict,
                  "{} was moved or copied since release 0.1.0 ran in it: start the node once at "
                  "its old path. --discard takes its data from any folder that is still there",
                  Quoted(folder_.path().native()));
    }
    record_ = last;
    record_.removed = false;  // It joins again, with whatever it has kept.
    if (changes_host) record_.control = {};
    record_.has_moved |= changes_host;
    return (Careful() ? CheckMayMoveHere(folder_) : Status()).and_then([&] {
      // Where the id gives the folder, its lock has settled this.
      const bool alone = options_.Meets() || IsLocalCluster(folder_.ClusterFolder(options_.id));
      return alone ? Status() : CheckIdIsFree(1s);
    });
  }

  // The node may have run from another folder since this record was written.
  Status CheckAgainstNotes() {
    NodeRecord beside = NoteOf(options_, *cluster_).value_or(NodeRecord{});
    if (Careful() && beside.folder_id == record_.folder_id && record_.starts < beside.starts &&
        beside.home == folder_.path() && IsCovered(folder_.path(), beside.home_mount)) {
      return Fail(
          Code::kConflict,
          "{} is an older copy of the folder that node {} last ran in, which a mount now covers: "
          "unmount it, and copy again. --discard starts the node from this copy",
          Quoted(folder_.path().native()), record_.id);
    }
    record_.starts = std::max(record_.starts, beside.starts);
    record_.flash_starts = std::max(record_.flash_starts, beside.flash_starts);
    beside.founding = wire::ReadFounding(record_.founded_file, record_.cluster_id);
    const NodeRecord in_memory = ReadMemoryNote(record_.memory_folder).value_or(NodeRecord{});
    const auto follow = [&](const NodeRecord& note, const auto& give_up) {
      Status related = folder_.CheckFounding(record_, note);
      if (related) folder_.CatchUp(record_, note);
      return related || Careful() ? related : give_up();
    };
    const NodeRecord rival = folder_.ReadRival().value_or(NodeRecord{});
    if (Careful()) {
      if (Status related = folder_.CheckFounding(record_, rival); !related) return related;
    }
    return follow(in_memory, [&] { return DataFolder{record_.memory_folder}.Remove(); })
        .and_then([&] {
          return follow(beside, [&] {
            return wire::WriteFounding(record_.founded_file, record_.cluster_id, record_.founding);
          });
        })
        .map([&] { folder_.ForgetRival(); });
  }

  // Otherwise this may be another job, which has only been given the same name.
  [[nodiscard]] bool IsMissedByItsCluster(const NodeRecord& last) const {
    const auto status =
        AskCluster(wire::ClusterFileIn(options_.shared_dir), last.cluster_id, kAskPatiently);
    return status && std::ranges::none_of(status->nodes, [&](const NodeStatus& node) {
             return node.id == last.id && node.up;
           });
  }

  Status Begin() {
    record_.id = options_.id;
    record_.run = options_.run;
    record_.founders = options_.founders;
    // The others may have read its port already.
    const auto earlier = folder_.ReadArrival();
    if (earlier && earlier->run == options_.run) record_.control = earlier->control;
    record_.has_moved = IsAwayFromItsFounding();
    if (last_) return {};
    // A node whose folder was deleted has lost its lock there, but still writes its ledger there.
    for (const DataFolder& memory : DataFolder::FindIn(options_.MemoryPlace())) {
      if (memory.Signer() != folder_.path() || !NodeFolder(memory.path).IsClaimed()) continue;
      return Fail(Code::kConflict,
                  "a node is already running in {}, which was deleted: stop it with `sluice down`",
                  Quoted(folder_.path().native()));
    }
    return {};
  }

  // For a founder that has no record to say so.
  [[nodiscard]] bool IsAwayFromItsFounding() const {
    if (!options_.Meets() || !cluster_ || options_.id >= cluster_->founders.size()) return false;
    const Address& first = cluster_->founders[options_.id];
    const wire::NodeAddresses listed = cluster_->Contacts();
    return !IsOwnHost(first.host) ||
           (listed.contains(options_.id) && listed.at(options_.id).host != first.host);
  }

  [[nodiscard]] bool NeedsRoom(bool resumes) const {
    return options_.Meets() && record_.cluster_id.empty() && (!cluster_ || (last_ && !resumes));
  }

  // A run is founded only once each of its founders has passed this. So each answers for its own
  // folder, and for those of the earlier run that no founder takes over.
  Status MakeRoom() {
    heir_.replaces_run = true;
    const fs::path shared = fs::absolute(options_.shared_dir);
    std::optional<Stake> key;
    if (!cluster_ && options_.id < options_.founders) key = Stake::OfKeyIn(shared);
    if (key) {
      std::erase_if(key->nodes, [&](const NodeFolder& node) {
        const auto record = node.Read();
        return node.path() != folder_.path() && (!record || record->id < options_.founders);
      });
      if (Status free = CheckEarlierRun(*key); !free) return free;
    }
    const std::string own = last_ ? last_->cluster_id : "";
    if (key && (own.empty() || own == key->cluster_id)) return {};
    return CheckEarlierRun({.cluster_id = own, .folder = shared, .nodes = {folder_}});
  }

  // After a requeue, or outside its Slurm job, the command that restarts a node names another run.
  [[nodiscard]] Status CheckEarlierRun(const Stake& stake) const {
    const bool was_in_it = last_ && last_->cluster_id == stake.cluster_id;
    const std::string as_before =
        was_in_it && last_->founders > 0 ? "--run " + Quoted(last_->run) : "its own command";
    const Verdict verdict = Examine(stake);
    if (verdict.answered) {
      return Fail(Code::kConflict,
                  "{} holds a running cluster that is not run {}: {}, or stop that cluster with "
                  "`sluice down`",
                  Quoted(options_.shared_dir.native()), Quoted(options_.run),
                  was_in_it ? "restart this node with " + as_before : "choose another --dir");
    }
    if (!Careful()) return {};
    return verdict.Check(options_.shared_dir,
                         was_in_it ? fmt::format("to have them back, start this node on {} with {}",
                                                 Quoted(last_->machine), as_before)
                                   : "choose another --dir");
  }

  [[nodiscard]] std::optional<DataFolder> Find(const fs::path& place, DataKind kind) const {
    for (const DataFolder& data : DataFolder::FindIn(place)) {
      const bool own = data.cluster_id == OwnStake().cluster_id && data.node == options_.id;
      if (own && data.kind == kind) return data;
    }
    return std::nullopt;
  }

  // A folder with no record may be new, wiped, mistyped or not yet mounted. Data that bears this
  // node's name shows that it is not new.
  Status FindUnrecorded() {
    const auto memory = Find(options_.MemoryPlace(), DataKind::kMemory);
    const auto flash = Find(options_.FlashPlace(folder_), DataKind::kFlash);
    Stake stake = OwnStake();
    if (memory) record_.memory_folder = stake.data.emplace_back(*memory).path;
    if (flash) record_.flash_folder = stake.data.emplace_back(*flash).path;
    RecallFlashOutOfSight();
    if (stake.data.empty()) return CheckIdIsFree(kAskPatiently);
    if (memory && memory->Signer() == folder_.path()) return {};
    const auto keeper = memory ? NodeFolder::KeeperOf(*memory) : std::nullopt;
    if (memory && (NodeFolder(memory->path).IsClaimed() || (keeper && Careful()))) {
      return Fail(Code::kConflict,
                  "node {} of this cluster has its folder in {}: start it there, or give this one "
                  "another --id",
                  options_.id, Quoted(memory->Signer().value_or(memory->path).native()));
    }
    if (!Careful()) return {};
    return CheckMayStartWithout(
        stake,
        fmt::format("node {} has data in {} but no record in {}", options_.id,
                    Quoted(stake.data.back().path.native()), Quoted(folder_.path().native())),
        "start it with the folder that it had before");
  }

  void RecallFlashOutOfSight() {
    const auto note = cluster_ ? NoteOf(options_, *cluster_) : std::nullopt;
    if (!note || !note->MayAwaitMount(note->flash_folder, note->flash_mount) || note->left_nothing)
      return;
    const bool covered =
        record_.flash_folder.empty() && IsCovered(note->flash_folder, note->flash_mount);
    if (!covered && !note->AwaitsFlashDevice()) return;
    if (fs::path(note->flash_folder).parent_path() != options_.FlashPlace(folder_)) return;
    record_.flash_folder = note->flash_folder;
    record_.flash_mount = note->flash_mount;
    record_.flash_root = note->flash_root;
  }

  // All founders may be starting, with nobody to answer, so one asks only if its address is taken.
  [[nodiscard]] Status CheckIdIsFree(Timeout patience) const {
    if (!cluster_) return {};
    const bool founder = options_.id < cluster_->founders.size();
    if (founder && !Listens(cluster_->founders[options_.id])) return {};
    const fs::path file = options_.Meets() ? options_.shared_dir : options_.cluster_file;
    const auto status = AskCluster(file, cluster_->credentials.cluster_id, patience);
    if (!status) return {};
    const auto twin = std::ranges::find(status->nodes, options_.id, &NodeStatus::id);
    if (twin == status->nodes.end() || !twin->up) return {};
    // This folder's last process may have answered just before it ended.
    if (!founder && twin->address == FormatAddress(record_.control)) return {};
    return Fail(Code::kConflict,
                "node {} is already running, at {}: give this one another --id, or stop that one",
                options_.id, Escaped(twin->address));
  }

  static void Follow(std::string& recorded, const fs::path& place) {
    if (recorded.empty()) return;
    if (const auto moved = DataFolder{recorded}.MovedTo(place)) recorded = moved->path;
  }

  // It would go on in the old place, which its operator may then clear. Nor can it take a copy in
  // the new one, which may be out of date.
  [[nodiscard]] Status CheckIsIn(std::string_view option, const fs::path& given,
                                 const fs::path& recorded) const {
    std::error_code absent;
    if (given.empty() || !DataFolder{recorded}.Exists() || DataFolder{recorded}.IsEmpty() ||
        fs::equivalent(given, recorded.parent_path(), absent)) {
      return {};
    }
    return Fail(Code::kConflict,
                "node {} has its data in {}, and not in {} {}: move that folder there, delete it "
                "if it has been copied since the node last ran, or give the option as before",
                options_.id, Quoted(recorded.native()), option, Quoted(given.native()));
  }

  [[nodiscard]] Stake FolderStake() const {
    Stake stake = OwnStake();
    stake.nodes = {folder_};
    return stake;
  }

  [[nodiscard]] Status CheckFlashIsInItsPlace() const {
    const DataFolder last{record_.flash_folder};
    const bool missing = !record_.missing_flash.empty() || (!last.path.empty() && !last.Exists());
    if (options_.flash == 0 && missing && Careful() && !record_.discarded) {
      return CheckMayStartWithout(FolderStake(), "this node's flash is missing",
                                  "give it its --flash again");
    }
    if (record_.HasSpillFilesIn(options_.FlashPlace(folder_))) return {};
    return CheckIsIn("--flash-dir", options_.flash_dir, record_.flash_folder);
  }

  Status FindRecorded() {
    Follow(record_.memory_folder, options_.MemoryPlace());
    Follow(record_.flash_folder, options_.FlashPlace(folder_));
    if (!Careful() || record_.discarded || !node::MayHideArena(record_.memory_folder)) return {};
    return CheckMayStartWithout(
        FolderStake(),
        fmt::format("node {} has its memory in {}, which is another user's or out of reach",
                    options_.id, Quoted(record_.memory_folder)),
        "give that folder to this user with `chown -R`");
  }

  const NodeOptions& options_;
  const NodeFolder& folder_;
  const std::optional<wire::ClusterFile>& cluster_;
  const Result<NodeRecord> last_;
  Inheritance heir_;
  NodeRecord& record_ = heir_.record;
};

}  // namespace

Result<Inheritance> Inherit(const NodeOptions& options, const NodeFolder& folder,
                            const std::optional<wire::ClusterFile>& cluster) {
  return Succession(options, folder, cluster).Run();
}

std::optional<Result<Inheritance>> InheritIfUnmounted(
    const NodeOptions& options, const NodeFolder& folder,
    const std::optional<wire::ClusterFile>& cluster) {
  if (options.Meets() || options.unreleased == Unreleased::kDiscard) return std::nullopt;
  const NodeRecord last =
      NoteOf(options, *cluster).value_or(folder.ReadForwarding().value_or(NodeRecord{}));
  const bool own = last.cluster_id == cluster->credentials.cluster_id && last.id == options.id;
  if (!own || !folder.IsUnmounted(last)) return std::nullopt;
  return Succession(options, folder, cluster).GoOnFrom(last);
}

Status CheckMayMoveHere(const NodeFolder& folder) {
  const auto last = folder.Read();
  if (!last || folder.IsHere()) return {};
  if (WasOnlyRenamed(*last)) return {};
  return CheckMayStartWithout(
      {.cluster_id = last->cluster_id,
       .folder = folder.ClusterFolder(last->id),
       .nodes = {folder},
       .refilled = true},
      fmt::format("node {} has its memory on {}", last->id, Quoted(last->machine)),
      "start it there");
}

}  // namespace sluice::launch
