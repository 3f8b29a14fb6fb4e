// A member's log and term, and the file that keeps them for the node's next process.
//
// It is a record file (io/record_file.h), of which only the first record has a snapshot. A file
// that was deleted is written again. While its file system is full, it is kept in an overflow
// folder instead. An empty file in its usual place says so, and like the log, that goes with a
// reboot.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "consensus/log.h"
#include "io/directory.h"

namespace sluice::consensus {

class LogFile {
 public:
  static constexpr const char* kName = "ledger.log";
  static constexpr const char* kOverflowMarkName = "ledger.log-is-on-disk";

  LogFile(io::Directory& directory, Host& host, std::size_t slack_bytes = kLogSlackBytes,
          io::Directory* overflow = nullptr)
      : directory_(directory), overflow_(overflow), host_(host), slack_bytes_(slack_bytes) {}

  // Restores the host too. A torn tail is dropped, and a file with other damage counts as no log.
  // Fails if the file cannot be read, or has a later release's format.
  [[nodiscard]] Status Load();

  [[nodiscard]] const Log& log() const { return log_; }
  // The highest term seen or ballot promised.
  [[nodiscard]] Term term() const { return term_; }
  // An index that was committed elsewhere when this log did not reach it, or 0.
  [[nodiscard]] LogIndex witnessed() const { return witnessed_; }
  // The last of its entries that this process, or an earlier one, knew to be committed.
  [[nodiscard]] LogIndex known_committed() const { return known_committed_; }
  [[nodiscard]] std::size_t state_bytes() const { return state_bytes_; }
  // With the host's present state.
  [[nodiscard]] Snapshot SnapshotAt(LogIndex index) const;

  // These change only memory. Nothing that depends on them may be promised before Save().
  void RaiseTerm(Term term);
  void Witness(LogIndex committed);
  void Append(Entry entry);
  void DropAfter(LogIndex index);
  void Commit(LogIndex index) { log_.Commit(index); }
  // No promise depends on this, so it waits for the next entry or for SaveCommitted().
  void NoteCommitted(LogIndex index) { known_committed_ = std::max(known_committed_, index); }

  // Whether the file now holds everything.
  [[nodiscard]] bool Save();
  void SaveCommitted();
  // Why a write has failed since this was last asked, if one has.
  [[nodiscard]] std::optional<Error> TakeWriteError() { return std::exchange(write_error_, {}); }
  // Leaves the overflow folder, if there is room again. That costs a snapshot.
  void BringBack();
  // Writes the file again if it was deleted, which otherwise only the next entry would show.
  [[nodiscard]] bool RewriteIfDeleted();
  [[nodiscard]] bool Rewrite();
  // Swaps in another log, all or nothing, and restores the host from it.
  [[nodiscard]] bool Replace(Snapshot snapshot, std::vector<Entry> entries);
  // Leaves only the term, and that only in memory.
  void Clear();
  // Moves the base up, once enough has been appended to pay for a snapshot, or the host could
  // no longer replay the file. Returns whether it did.
  bool CompactIfDue();

 private:
  // Nothing can be appended to a torn file, which may end in part of a record.
  enum class Condition { kWhole, kTorn };
  struct Record {
    Term term = 0;
    LogIndex witnessed = 0;
    LogIndex after = 0;  // The record's entries take the place of all that followed this index.
    std::optional<Snapshot> snapshot;
    LogIndex committed = 0;
  };
  // Up to format 5.
  struct EarlierRecord {
    Term term = 0;
    LogIndex witnessed = 0;
    LogIndex after = 0;
    std::optional<Snapshot> snapshot;
  };

  [[nodiscard]] bool Replay(WithEntries<Record> record, Bytes& state);
  [[nodiscard]] bool WriteWhole(const Record& record, Entries entries);
  [[nodiscard]] Status Store(ByteView contents);
  [[nodiscard]] io::Directory& place() const { return overflows_ ? *overflow_ : directory_; }
  void RemoveOldOverflow();
  void MarkSaved();

  io::Directory& directory_;
  io::Directory* overflow_;
  bool overflows_ = false;
  Host& host_;
  std::size_t slack_bytes_;
  Log log_;
  Term term_ = 0;
  LogIndex witnessed_ = 0;
  LogIndex known_committed_ = 0;

  bool head_saved_ = true;  // term_ and witnessed_.
  LogIndex saved_through_ = 0;
  LogIndex saved_committed_ = 0;
  std::optional<Error> write_error_;
  Condition condition_ = Condition::kWhole;
  std::size_t state_bytes_ = 0;
  std::size_t appended_bytes_ = 0;       // Since the last snapshot.
  std::uint64_t most_state_memory_ = 0;  // Likewise.
};

}  // namespace sluice::consensus
