// A member's log and term, and the file that keeps them for the node's next process.
//
// The file is "SLUICLOG", a version and a checksum of those two, then records. A record is its
// payload's length, the payload's checksum, a checksum of those two, and the payload. Each of the
// numbers is 8 bytes, little-endian. Only the first record has a snapshot.
//
// A member with no log keeps a second file: the same magic, an index and a checksum of those two.
#pragma once

#include <optional>
#include <vector>

#include "consensus/log.h"
#include "io/directory.h"

namespace sluice::consensus {

class LogFile {
 public:
  static constexpr const char* kName = "ledger.log";
  static constexpr const char* kSeenName = "ledger.seen";

  LogFile(io::Directory& directory, Host& host) : directory_(directory), host_(host) {}

  // Restores the host too. A torn last record is dropped, and a damaged file counts as no log.
  // Fails only on a later release's format.
  [[nodiscard]] Status Load();

  [[nodiscard]] const Log& log() const { return log_; }
  // The highest term seen or ballot promised.
  [[nodiscard]] Term term() const { return term_; }
  // An index that was committed elsewhere when this log did not reach it, or 0.
  [[nodiscard]] LogIndex witnessed() const { return witnessed_; }
  // An index that an earlier process had applied without a log, if there is still none, or 0.
  [[nodiscard]] LogIndex seen() const { return log_.empty() ? seen_ : 0; }
  [[nodiscard]] std::size_t state_bytes() const { return state_bytes_; }
  // With the host's present state.
  [[nodiscard]] Snapshot SnapshotAt(LogIndex index) const;

  // These change only memory. Nothing that depends on them may be promised before Save().
  void RaiseTerm(Term term);
  void Witness(LogIndex committed);
  void Append(Entry entry);
  void DropAfter(LogIndex index);
  void Commit(LogIndex index) { log_.Commit(index); }

  // Whether the file now holds everything.
  [[nodiscard]] bool Save();
  // Why a write has failed since this was last asked, if one has.
  [[nodiscard]] std::optional<Error> TakeWriteError() { return std::exchange(write_error_, {}); }
  // For the next process's seen(). It writes once, and only if the host has a state but no log.
  void SaveSeen();
  // Swaps in another log, all or nothing, and restores the host from it.
  [[nodiscard]] bool Replace(Snapshot snapshot, std::vector<Entry> entries);
  // Moves the base up, once enough has been appended to pay for a snapshot. Returns whether it did.
  bool CompactIfDue();

 private:
  struct Record {
    Term term = 0;
    LogIndex witnessed = 0;
    LogIndex after = 0;  // The record's entries take the place of all that followed this index.
    std::optional<Snapshot> snapshot;
  };

  [[nodiscard]] bool Replay(ByteView records, Bytes& state);
  [[nodiscard]] bool Replay(WithEntries<Record> record, Bytes& state);
  [[nodiscard]] bool WriteWhole(const Record& record, Entries entries);
  [[nodiscard]] bool Rewrite();
  [[nodiscard]] bool Wrote(Status outcome);
  void MarkSaved();

  io::Directory& directory_;
  Host& host_;
  Log log_;
  Term term_ = 0;
  LogIndex witnessed_ = 0;
  LogIndex seen_ = 0;

  bool seen_saved_ = false;
  bool head_saved_ = true;  // term_ and witnessed_.
  LogIndex saved_through_ = 0;
  std::optional<Error> write_error_;
  bool torn_ = false;  // The file may end in part of a record, so nothing can be appended.
  std::size_t state_bytes_ = 0;
  std::size_t appended_bytes_ = 0;  // Since the last snapshot.
};

}  // namespace sluice::consensus
