// A file that a program has open: its records, and when each leaves as a step.
#pragma once

#include <map>
#include <set>

#include "layer/arrears.h"
#include "layer/departed.h"
#include "layer/held_record.h"
#include "layer/layout.h"
#include "layer/place.h"
#include "layer/shares.h"
#include "layer/unwinding.h"

namespace sluice::netcdf {

// Every failure that costs a value is also reported at the end of the launch, since programs may
// ignore one. Slabs have the record axis if the variable does, and must lie within its other axes.
class File {
 public:
  // With a team, Begin, Settle, Sync and Close are collective, and all ranks get the same answer.
  // The caller then writes the fixed variables to the skeleton itself, and reads those that it has.
  File(Place place, Skeleton& skeleton, std::unique_ptr<Team> team);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] const Place& place() const { return place_; }
  // As of the last Refresh.
  [[nodiscard]] const Header& header() const { return header_; }
  [[nodiscard]] std::uint64_t records() const {
    return std::max(records_, shares_ ? shares_->untold_end() : 0);
  }
  [[nodiscard]] const Team* team() const { return shares_ ? &shares_->team() : nullptr; }

  // Once, when the skeleton is open.
  [[nodiscard]] Status Begin();
  void NoteDefinition();
  // Before a write or a read.
  [[nodiscard]] Status Refresh();

  // These give false if some number is out of the other type's range.
  [[nodiscard]] Result<bool> Write(std::size_t id, Slab slab, Memory<const std::byte> from,
                                   Timing timing = {});
  [[nodiscard]] Result<bool> Read(std::size_t id, Slab slab, Memory<std::byte> to);

  // Only with a team. A write with a ticket takes effect at Complete.
  [[nodiscard]] bool IsInSkeleton(std::size_t id) const;
  void NoteFixedWrite(std::size_t id, Slab slab, Ticket ticket = 0);
  void Complete(Timing timing) { shares_->Complete(timing); }
  void Cancel(Ticket ticket) { shares_->Cancel(ticket); }
  // These are collective. The first tells the ranks of each other's writes. The second sends what
  // that has shown to be complete, and the third does both.
  [[nodiscard]] Status Exchange();
  [[nodiscard]] Status SendComplete();
  [[nodiscard]] Status Settle();
  // Also collective. It begins that record, of which that variable must not have been written.
  [[nodiscard]] Status Fill(std::uint64_t index, std::size_t id);

  // Every complete record is saved when these succeed.
  [[nodiscard]] Status Sync();
  // What only the close completes waits until the program has survived, if that may be failing, or
  // if the last record lacks what all earlier ones had.
  [[nodiscard]] Status Close(Trouble trouble);
  // For a file that is not closed. It does not use the skeleton.
  void Abandon();

 private:
  enum class Occasion { kWrite, kNextBegins, kSync, kClose };
  using Record = std::vector<Values>;  // By variable.

  [[nodiscard]] static bool IsSmall(const Variable& variable);  // So its note has its values.
  [[nodiscard]] static Digest FixedShapesOf(const Header& header);

  [[nodiscard]] Status Resume();
  [[nodiscard]] Status Bind();
  [[nodiscard]] Status LoadFixed(std::size_t id);
  [[nodiscard]] Status Agreed(const Status& own) const;
  [[nodiscard]] bool IsSpread(const Variable& variable) const {
    return shares_ && shares_->IsSpread(variable);
  }
  [[nodiscard]] Status FillSkeleton();
  [[nodiscard]] Status RefreshAttributes();
  [[nodiscard]] Status ReloadFixed();
  [[nodiscard]] Error LateWrite(std::uint64_t index, std::size_t id);
  [[nodiscard]] Result<bool> WriteFixed(std::size_t id, Slab slab, Memory<const std::byte> from);
  [[nodiscard]] Result<bool> WriteRecord(std::uint64_t index, std::size_t id, Slab slab,
                                         Memory<const std::byte> from);
  [[nodiscard]] Result<bool> ReadSent(std::size_t id, Slab slab, Memory<std::byte> to);
  [[nodiscard]] Result<bool> ReadDeparted(std::size_t id, std::uint64_t first, std::size_t count,
                                          std::size_t every, Slab slab, Memory<std::byte> to);
  [[nodiscard]] Status NoteEcho(std::uint64_t index, std::size_t id, Slab slab,
                                Memory<const std::byte> from);
  [[nodiscard]] Result<Record*> Begun(std::uint64_t index);
  [[nodiscard]] std::optional<Values> Remembered(std::uint64_t index, std::size_t id) const;
  [[nodiscard]] const Note* NoteOf(std::uint64_t index) const;

  [[nodiscard]] bool IsWhole(const Record& record, bool counts_fill = false) const;
  [[nodiscard]] bool IsPassedBy(const Record& record) const;
  [[nodiscard]] bool IsOneStep() const { return !header_.record_dimension; }
  [[nodiscard]] bool MayGrow() const;
  [[nodiscard]] bool IsComplete(const Record* record, Occasion occasion) const;
  [[nodiscard]] std::string LackOf(std::uint64_t index) const;
  [[nodiscard]] Status Advance(Occasion occasion);
  [[nodiscard]] Status Send(Record& record, bool is_in_doubt, bool is_last);
  [[nodiscard]] std::optional<Source> FixedPiece(std::size_t id);
  [[nodiscard]] Status AddPieces(Record& record, Step step, std::vector<Source>& pieces);
  [[nodiscard]] Status AddWithEdges(const Source& piece, const Variable& variable,
                                    std::vector<Source>& pieces);
  [[nodiscard]] Note NoteFor(Record& record);
  [[nodiscard]] Digest FixedValues();
  [[nodiscard]] bool KeepsFixed() const;
  [[nodiscard]] Status KeepFixed();
  [[nodiscard]] Status Save(Occasion occasion);
  void TellWhatIsUnsent();
  void TellOfGapInArchive();

  [[nodiscard]] bool HoldsFirstRecord() const;
  [[nodiscard]] bool IsHeldOnDisk() const;
  [[nodiscard]] bool IsGridAlone() const;
  [[nodiscard]] Status TakeHeldRecord(bool creates);
  [[nodiscard]] Status ResumeHeldRecord();
  [[nodiscard]] Status SaveHeldRecord(Occasion occasion);

  // Those that are not const are collective.
  [[nodiscard]] static NotedCoverage CoverageIn(const Note& note);
  [[nodiscard]] Coverage CoverageOf(std::uint64_t index, Record& record);
  [[nodiscard]] Coverage UsualCoverage(const Coverage& own) const;
  [[nodiscard]] std::uint64_t RewindsByHand() const;
  [[nodiscard]] Status HeedRewinds();
  [[nodiscard]] std::string AdviceToGiveUp() const;
  [[nodiscard]] std::optional<std::uint64_t> FirstLostRecord() const;
  [[nodiscard]] Status CheckNothingIsWithheld() const;
  [[nodiscard]] Status CheckNoGap(std::uint64_t index);
  [[nodiscard]] Status CheckNothingIsBlanked(Record& record, Coverage coverage);
  [[nodiscard]] Arrears ArrearsAfterRewind() const;
  [[nodiscard]] Status NoteArrears(Occasion occasion);
  [[nodiscard]] Status NoteUnsent(const Arrears& arrears);

  [[nodiscard]] Status Break(const Error& error);
  [[nodiscard]] Error Refuse(Error error);

  Place place_;
  Skeleton& skeleton_;
  std::optional<Shares> shares_;
  bool must_reload_ = true;
  bool is_shared_whole_ = false;  // Of a file that is one step, as of the last sync.
  Shares::Blocks blocks_;
  std::set<std::size_t> hollow_;  // Fixed variables of which the skeleton has nothing.

  Header header_;

  bool is_stale_ = true;
  bool was_written_ = false;
  bool was_defined_late_ = false;
  Tile tile_;
  std::optional<Layout> layout_;
  Digest definitions_;
  Digest definitions_at_opening_;
  Outlet* outlet_ = nullptr;

  Record fixed_;
  std::optional<Digest> fixed_values_;
  std::optional<Digest> frozen_values_;  // As the last step has them, if this launch put that.
  bool was_fixed_written_ = false;
  std::size_t frozen_ = 0;  // The fixed values of so many variables can no longer change,
  std::size_t given_ = 0;   // and the outlet's writer has those of so many.
  bool is_kept_ = true;

  std::uint64_t records_ = 0;
  std::uint64_t next_ = 0;          // The first record that is still to leave.
  std::optional<Step> first_step_;  // Once a record has left, in any launch.
  bool has_begun_ = false;
  std::uint64_t sent_end_ = 0;  // At the opening. It is past `next_` once the program goes back.
  std::map<std::uint64_t, Record> open_;
  // Small values that were written again unchanged, to records that have left. They count only if
  // the program goes on to replace those records.
  std::map<std::uint64_t, std::map<std::size_t, Values>> echoes_;
  std::set<std::uint64_t> once_whole_;  // Open records that were, before a variable was defined.
  std::map<std::uint64_t, Coverage> measured_;  // Open records, if unchanged since the last sync.
  std::optional<Coverage> usual_;               // What all records that have left have in common.
  Arrears arrears_;                             // Of earlier openings, and of a rewind.
  Arrears doubts_;                              // Records that no reader has been given yet.
  std::optional<HeldRecord> held_;
  std::set<std::size_t> unheld_;  // Variables that have been written since that was saved.
  bool has_heeded_rewinds_ = false;
  Record flying_;
  Record spare_;
  bool has_warned_ = false;
  bool may_be_failing_ = false;
  bool may_lack_variables_ = false;   // A failure may have kept the program from defining them.
  std::optional<Departed> departed_;  // Once it is needed.
  Status health_;
};

}  // namespace sluice::netcdf
