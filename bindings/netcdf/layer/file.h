// A file that a program has open: its records, and when each leaves as a step.
#pragma once

#include <map>

#include "layer/layout.h"
#include "layer/place.h"
#include "layer/values.h"

namespace sluice::netcdf {

// The real library's file. It answers for definitions, and keeps the fixed values.
class Skeleton {
 public:
  [[nodiscard]] virtual Result<Header> Describe() = 0;
  [[nodiscard]] virtual Status Load(std::size_t id, const Variable& variable, ByteSpan all) = 0;
  [[nodiscard]] virtual Status Store(std::size_t id, const Variable& variable, ByteView all) = 0;
  [[nodiscard]] virtual Status Sync() = 0;

 protected:
  ~Skeleton() = default;
};

// Every failure that costs a value is also reported at the end of the launch, since programs may
// ignore one. Slabs have the record axis if the variable does, and must lie within its other axes.
class File {
 public:
  File(Place place, Skeleton& skeleton) : place_(std::move(place)), skeleton_(skeleton) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] const Place& place() const { return place_; }
  // As of the last Refresh.
  [[nodiscard]] const Header& header() const { return header_; }
  [[nodiscard]] std::uint64_t records() const { return records_; }

  // Once, when the skeleton is open.
  [[nodiscard]] Status Begin();
  void NoteDefinition();
  // Before a write or a read.
  [[nodiscard]] Status Refresh();

  // These give false if some number is out of the other type's range.
  [[nodiscard]] Result<bool> Write(std::size_t id, Slab slab, Memory<const std::byte> from);
  [[nodiscard]] Result<bool> Read(std::size_t id, Slab slab, Memory<std::byte> to);

  // Every complete record is saved when these succeed.
  [[nodiscard]] Status Sync();
  [[nodiscard]] Status Close();
  // For a file that is not closed. It does not use the skeleton.
  void Abandon();

 private:
  enum class Occasion { kWrite, kNextBegins, kSync, kClose };
  using Record = std::vector<Values>;  // By variable.

  [[nodiscard]] Status Resume();
  [[nodiscard]] Status Bind();
  [[nodiscard]] Result<bool> WriteFixed(std::size_t id, Slab slab, Memory<const std::byte> from);
  [[nodiscard]] Result<bool> WriteRecord(std::uint64_t index, std::size_t id, Slab slab,
                                         Memory<const std::byte> from);
  [[nodiscard]] Result<Record*> Begun(std::uint64_t index);
  [[nodiscard]] std::optional<Values> Remembered(std::uint64_t index, std::size_t id) const;
  [[nodiscard]] const Note* NoteOf(std::uint64_t index) const;

  [[nodiscard]] bool IsWhole(const Record& record) const;
  [[nodiscard]] bool MayGrow() const;
  [[nodiscard]] bool IsComplete(const Record* record, Occasion occasion) const;
  [[nodiscard]] std::string LackOf(std::uint64_t index) const;
  [[nodiscard]] Status Advance(Occasion occasion);
  [[nodiscard]] Status Send(Record& record);
  [[nodiscard]] Note NoteFor(Record& record);
  [[nodiscard]] Digest FixedValues();
  [[nodiscard]] Status KeepFixed();
  [[nodiscard]] Status Save(Occasion occasion);
  void TellWhatIsUnsent();
  [[nodiscard]] Status Break(const Error& error);
  [[nodiscard]] Error Refuse(Error error);

  Place place_;
  Skeleton& skeleton_;
  Header header_;
  std::size_t record_variables_ = 0;  // With none, the file is one step.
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
  Status health_;
};

}  // namespace sluice::netcdf
