// This node's copy of the ledger on disk, which is what a reboot leaves of it.
//
// The file holds a snapshot, and the committed entries after it. Every node writes one when it has
// none. Voters keep theirs a second behind at most, and catch up at once when the ledger has an
// entry due (core/cluster/disk_copies.h). The others catch up with those at their leisure, in
// case no voter's disk is left. All writing is done on the disk's own loop.
//
// A node that reports an entry on disk promises that its next process will either have that entry,
// or give its disk another id. A copy that has lost its end looks like one whose last append was
// torn, so after each write a second, small file notes how far the copy goes. Both are read back
// at a steady pace, since a reboot would find too late that they are damaged.
//
// A copy of another history, or from before a loss (core::KeptFiles), is set aside, not replaced.
#pragma once

#include <optional>

#include "consensus/host.h"
#include "core/ledger.h"
#include "io/directory.h"
#include "node/replication/place_in_line.h"
#include "node/replication/proposer.h"
#include "node/replication/read_back.h"
#include "node/replication/standing_note.h"

namespace sluice::node {

class DiskCopy {
 public:
  static constexpr const char* kName = "ledger.copy";
  static constexpr const char* kNoteName = "ledger.note";
  static constexpr std::string_view kAsidePrefix = "ledger.copy-through-";

  // `owner` tells this cluster and node from others. `proposer` is not used until the first Tick.
  DiskCopy(const Self& self, core::Ledger& ledger, Proposer& proposer, io::Directory& directory,
           io::Loop& disk_loop, std::uint64_t owner, std::size_t slack_bytes);

  // What the file has, whoever owns it. Empty if there is none, or it cannot be used.
  [[nodiscard]] static Result<core::Ledger> Read(io::Directory& directory);

  // Gives the empty ledger what the file has. Fails if it cannot be read, or is of a later release.
  [[nodiscard]] Status Load();
  // Reads it again, on the disk's loop. It is replaced only once this process has joined.
  void Reread(std::function<void(Result<std::shared_ptr<const core::Ledger>>)> done);
  // The same, as a snapshot in the format of the release that wrote it.
  void RereadAsStored(std::function<void(const Result<Bytes>&)> done);
  // See consensus::Host.
  [[nodiscard]] consensus::Disk disk() const { return note_.disk; }
  void Pledge(std::uint64_t ballot);

  // What the file said of its state when it was loaded, or is to say from now on.
  [[nodiscard]] StandingNote::Mark mark() const { return mark_; }
  void SetMark(StandingNote::Mark mark) { mark_ = mark; }

  // After the ledger has applied an entry, or jumped to a snapshot.
  void OnApplied(ByteView entry);
  void OnRestored() { StopFollowing(); }
  // After it has given up its history for another, of which this disk has nothing.
  void OnGoneBack();
  void Tick(bool votes);
  // The last call, since a write that is under way will not be heard of again.
  void Finish(io::Task done);
  // For a node that could not note it if this disk replaced another.
  void NoteNothingOutside() { can_be_noted_ = false; }
  // It reports nothing meanwhile, since the old disks could undo that.
  [[nodiscard]] bool NeedsToBeNoted() const;
  [[nodiscard]] bool is_damaged() const { return is_damaged_; }
  // Its last write failed, and not for lack of room, so the next reboot may not find this copy.
  [[nodiscard]] bool fails() const { return fails_; }
  // Runs `note` on the disk's loop. In a new cluster that is after the first copy, so that no
  // reboot finds a founding without a ledger, and before that copy is reported, which the first put
  // awaits.
  void NoteFounding(io::Task note);

 private:
  struct Note {
    std::uint64_t owner = 0;
    consensus::Disk disk;
    LogIndex through = 0;
  };

  // For the disk's loop.
  struct Files {
    ReadBack copy;
    ReadBack note;
    // A write that is repeated, after a failure or at a stop, may find the copy replaced already.
    LogIndex set_aside_through = 0;
  };

  [[nodiscard]] Status LoadCopy();
  [[nodiscard]] Status LoadNote();
  [[nodiscard]] bool Enrolled() const { return state_.FindNode(self_.receipt()) != nullptr; }
  [[nodiscard]] bool Owes() const;
  void StopFollowing();
  void WriteIfOwed();
  [[nodiscard]] bool MayWrite() const { return !writing_ && self_.loop.Now() >= rests_until_; }
  void Write(io::Task then = [] {});
  [[nodiscard]] Bytes TakeEntries();
  [[nodiscard]] Bytes WholeFile();
  void OnWritten(const Note& note, bool copied, bool whole, const Status& written);
  void ReadSomeBack();
  void Warn(const Error& error);
  void Report();

  const Self& self_;
  core::Ledger& ledger_;
  const core::Overview& state_;
  Proposer& proposer_;
  io::Directory& directory_;
  std::shared_ptr<Files> files_ =
      std::make_shared<Files>(Files{{directory_, kName}, {directory_, kNoteName}});
  io::Loop& disk_loop_;
  const std::uint64_t owner_;
  const std::size_t slack_bytes_;  // As for the log.

  Note note_;                 // The last that was synced.
  std::uint64_t ballot_ = 0;  // For the next one.
  StandingNote::Mark mark_;
  StandingNote::Mark mark_in_file_;  // Or in the one that is being written.
  bool has_file_ = false;
  LogIndex file_through_ = 0;  // How far the file goes, whichever process wrote it.
  core::Landmark loaded_;      // What the file knew to be on disk, until this process replaces it.
  bool file_is_given_up_ = false;  // It is of a history that the ledger has left.
  bool keeping_up_ = false;        // It votes, or has stepped in for voters whose disks hang.
  // A record begun, with the entries since the last write. None if that must be a snapshot.
  std::optional<Bytes> unwritten_;
  std::size_t room_for_entries_ = 0;   // In the file, until a new snapshot is cheaper.
  std::uint64_t largest_in_file_ = 0;  // Of the states that reading it passes through.
  bool can_be_noted_ = true;
  bool fails_ = false;
  bool is_damaged_ = false;
  bool reading_back_ = false;
  bool writing_ = false;
  bool writing_in_vain_ = false;  // The ledger has gone back since.
  Instant rests_until_;
  Instant satisfied_at_;   // When the ledger last had nothing due, or its disks advanced.
  Instant fresh_at_;       // When this copy last had all that was due, or was being written.
  LogIndex on_disk_ = 0;   // As of the last tick.
  LogIndex written_ = 0;   // The last entry that this process has synced,
  LogIndex reported_ = 0;  // and the last that it has told the ledger of.
  PlaceInLine place_;
  Pace writes_;
  Pace read_backs_;
  Pace warnings_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
