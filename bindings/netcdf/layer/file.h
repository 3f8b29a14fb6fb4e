// A file that a program has open: its records, and when each leaves as a step.
#pragma once

#include <map>

#include "layer/departed.h"
#include "layer/layout.h"
#include "layer/place.h"
#include "layer/shares.h"

namespace sluice::netcdf {

// Every failure that costs a value is also reported at the end of the launch, since programs may
// ignore one. Slabs have the record axis if the variable does, and must lie within its other axes.
class File {
 public:
  // With a team, Begin, Settle, Sync and Close are collective, and all ranks get the same answer.
  // The caller then writes and reads the fixed variables in the skeleton itself.
  File(Place place, Skeleton& skeleton, std::unique_ptr<Team> team);
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] const Place& place() const { return place_; }
  // As of the last Refresh.
  [[nodiscard]] const Header& header() const { return header_; }
  [[nodiscard]] std::uint64_t records() const { return std::max(records_, untold_end_); }
  [[nodiscard]] const Team* team() const { return shares_ ? &shares_->team() : nullptr; }

  // Once, when the skeleton is open.
  [[nodiscard]] Status Begin();
  void NoteDefinition();
  // Before a write or a read.
  [[nodiscard]] Status Refresh();

  // These give false if some number is out of the other type's range.
  [[nodiscard]] Result<bool> Write(std::size_t id, Slab slab, Memory<const std::byte> from);
  [[nodiscard]] Result<bool> Read(std::size_t id, Slab slab, Memory<std::byte> to);

  // Only with a team. Settle tells the ranks of each other's writes, and sends what is complete.
  void NoteFixedWrite();
  [[nodiscard]] Status Settle();
  // Also collective. It begins that record, of which that variable must not have been written.
  [[nodiscard]] Status Fill(std::uint64_t index, std::size_t id);

  // Every complete record is saved when these succeed.
  [[nodiscard]] Status Sync();
  // If the program may be failing, what only the close completes waits until it has survived.
  [[nodiscard]] Status Close(bool thread_may_be_failing);
  // For a file that is not closed. It does not use the skeleton.
  void Abandon();

 private:
  enum class Occasion { kWrite, kNextBegins, kSync, kClose };
  using Record = std::vector<Values>;  // By variable.

  [[nodiscard]] Status Resume();
  [[nodiscard]] Status Bind();
  [[nodiscard]] Status LoadFixed(std::size_t id);
  [[nodiscard]] Status Agreed(const Status& own) const;
  [[nodiscard]] Status Exchange();
  [[nodiscard]] Status ReloadFixed();
  [[nodiscard]] Error LateWrite(std::uint64_t index, std::size_t id);
  [[nodiscard]] Result<bool> WriteFixed(std::size_t id, Slab slab, Memory<const std::byte> from);
  [[nodiscard]] Result<bool> WriteRecord(std::uint64_t index, std::size_t id, Slab slab,
                                         Memory<const std::byte> from);
  [[nodiscard]] Result<bool> ReadSent(std::size_t id, Slab slab, Memory<std::byte> to);
  [[nodiscard]] Result<bool> ReadDeparted(const Variable& variable, std::uint64_t first,
                                          std::size_t count, std::size_t every, Slab slab,
                                          Memory<std::byte> to);
  [[nodiscard]] Result<Record*> Begun(std::uint64_t index);
  [[nodiscard]] std::optional<Values> Remembered(std::uint64_t index, std::size_t id) const;
  [[nodiscard]] const Note* NoteOf(std::uint64_t index) const;

  [[nodiscard]] bool IsWhole(const Record& record) const;
  [[nodiscard]] bool IsOneStep() const { return !header_.record_dimension; }
  [[nodiscard]] bool MayGrow() const;
  [[nodiscard]] bool IsComplete(const Record* record, Occasion occasion) const;
  [[nodiscard]] std::string LackOf(std::uint64_t index) const;
  [[nodiscard]] Status Advance(Occasion occasion);
  [[nodiscard]] Status Send(Record& record, bool is_in_doubt);
  [[nodiscard]] Status AddPieces(Record& record, Step step, std::vector<Source>& pieces);
  [[nodiscard]] Status AddWithEdges(const Source& piece, const Variable& variable,
                                    std::vector<Source>& pieces);
  [[nodiscard]] Note NoteFor(Record& record);
  [[nodiscard]] Digest FixedValues();
  [[nodiscard]] Status KeepFixed();
  [[nodiscard]] Status Save(Occasion occasion);
  void TellWhatIsUnsent();
  [[nodiscard]] Status Break(const Error& error);
  [[nodiscard]] Error Refuse(Error error);

  Place place_;
  Skeleton& skeleton_;
  std::optional<Shares> shares_;
  std::uint64_t untold_end_ =
      0;  // Of the records that this rank has written since the last Settle.
  bool must_reload_ = true;
  Digest blocks_;

  Header header_;

  bool is_stale_ = true;
  bool was_written_ = false;
  bool was_defined_late_ = false;
  Tile tile_;
  std::optional<Layout> layout_;
  Digest definitions_;
  Outlet* outlet_ = nullptr;

  Record fixed_;
  std::optional<Digest> fixed_values_;
  std::size_t frozen_ = 0;  // The fixed values of so many variables can no longer change,
  std::size_t given_ = 0;   // and the outlet's writer has those of so many.
  bool is_kept_ = true;

  std::uint64_t records_ = 0;
  std::uint64_t next_ = 0;          // The first record that is still to leave.
  std::optional<Step> first_step_;  // Once a record has left, in any launch.
  bool has_begun_ = false;
  // From `next_` on, what an earlier launch wrote of the records that this one writes again.
  std::map<std::uint64_t, Digest> replaced_;
  std::map<std::uint64_t, Record> open_;
  Record flying_;
  Record spare_;
  bool has_warned_ = false;
  bool may_be_failing_ = false;
  bool may_lack_variables_ = false;   // A failure may have kept the program from defining them.
  std::optional<Departed> departed_;  // Once it is needed.
  Status health_;
};

}  // namespace sluice::netcdf
