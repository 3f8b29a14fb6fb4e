// The steps that an archive has. A step counts from the moment that it is here, and all that Zarr's
// readers see follows from this and the catalog.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <vector>

#include "archive/record_json.h"
#include "archive/time/clock.h"
#include "io/descriptor.h"
#include "protocol/terms.h"

namespace sluice::archive {

inline constexpr Step kNoStep = kMaxStep + 1;
// Of the store. See StepLog::Source.
inline constexpr const char* kAbortedAttribute = "sluice_aborted_steps";

// Whether the model may restart just after a step. The numbers are part of the format.
enum class Checkpoint : std::uint8_t {
  kMaybe,  // It has announced none so far.
  kNo,
  kYes,
};

// When a step is, in an archive that goes by the calendar.
struct Dating {
  Interval interval{};
  Moment period = 0;         // Its start.
  bool ends_period = false;  // Without bounds, only the next step can show that.
  bool operator==(const Dating&) const = default;
};

struct LoggedStep {
  Step step = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t row = 0;  // Its place along the step axis, which the steps of a period share.
  bool has_sums = false;  // Those of its period up to it were saved. They may have gone since.
  Checkpoint checkpoint = Checkpoint::kMaybe;
  bool follows_unseen = false;  // A step between it and the one before may have been a checkpoint.
  Dating dating{};
};

class StepLog {
 public:
  using Lacking = std::vector<std::uint32_t>;  // Places in the catalog, in order.

  struct Addition {
    LoggedStep step;
    Lacking lacking{};  // The arrays that earlier steps have, and it has not.
    Json attributes{};  // Those that differ from what the store shows.
  };

  // Tells a stream from all others of its name.
  struct Identity {
    std::string cluster{};
    core::Life life = 0;
    core::Epoch era = 0;  // It matters only if a salvage may have lost the stream's record.
    bool operator==(const Identity&) const = default;
  };

  // A time during which it followed a stream, and where that stream's steps are in the log.
  struct Stay {
    Identity stream{};
    core::Attempt attempt = 0;  // It had dealt with the rewinds up to this one's,
    Step agrees_to = 0;         // and with what was written before this step.
    std::size_t inherited = 0;  // These two are as in Source.
    std::size_t unproven = 0;
    std::size_t end = 0;
    bool operator==(const Stay&) const = default;
  };

  // A rewind discards only its own stream's steps, and a folder may outlive many streams.
  struct Source {
    Identity stream{};          // The last that it has followed.
    core::Attempt attempt = 0;  // It has dealt with the rewinds up to this one's.
    std::size_t inherited = 0;  // So many of the first steps are an earlier run's.
    std::size_t unproven = 0;   // So many of the first steps are not known to be that stream's.
    std::size_t restored = 0;   // So many of the first steps are from before a restore.
    bool knows_every_rewind = false;  // Release 0.4.0 counted only those that it was told of.

    std::set<Step> aborted{};  // Of its steps, since it got them.

    // By export that it has met: the first of its steps that has been discarded since.
    std::map<std::uint64_t, Step> exports{};
    // Of the export that began this stream, as it was when the log came to it.
    Step export_void_from = kNoStep;

    // It has come back to this stream, and had dealt with what was written there before this step.
    Step agrees_to = 0;
    std::vector<Stay> stays{};  // Before the present one, and oldest first.

    // The steps that never came to it, though the recipe takes them, until the user accepts that.
    std::map<Step, Step> missed{};   // From each of these, it lacks such steps up to that one.
    bool is_named_by_model = false;  // So a step that does not name its group is not meant for it.
    Step accepted_before = 0;        // A gap that no row follows yet is found again by each run.
    // It had all that was put before this step when the stream's era began, so none was lost.
    Step spared_before = 0;

    bool operator==(const Source&) const = default;
  };

  explicit StepLog(const std::filesystem::path& archive);

  [[nodiscard]] Status Create();
  // Then no commit that another process has begun can still take effect.
  [[nodiscard]] Status DropDraft() const;
  [[nodiscard]] Status Load();

  // Each takes effect whole or not at all, and is on the disk when it succeeds. After a failure,
  // only Load tells which.
  [[nodiscard]] Status Append(const std::vector<Addition>& additions, std::uint64_t rows);
  // The first `unsummed` of the steps that go are still the stream's, but their sums are lost.
  [[nodiscard]] Status Shorten(std::size_t steps, std::uint64_t rows, std::size_t unsummed = 0);
  [[nodiscard]] Status ForgetUnsummedFrom(Step first);
  [[nodiscard]] Status NoteMasked(std::uint64_t row);
  [[nodiscard]] Status NoteSource(Source source);
  // Makes `copy` a log of the rows in that range, which are all whole there.
  [[nodiscard]] Status CopyRows(std::uint64_t first_row, std::uint64_t end_row,
                                StepLog& copy) const;

  [[nodiscard]] const Source& source() const { return source_; }
  [[nodiscard]] Checksum checksum() const { return LastLine().checksum; }
  // In order of their numbers.
  [[nodiscard]] const std::vector<LoggedStep>& steps() const { return steps_; }
  // Those that are in the chunks. The last steps may be of one more, which is still being summed.
  [[nodiscard]] std::uint64_t rows() const { return rows_; }
  [[nodiscard]] bool IsSumming() const { return !steps_.empty() && steps_.back().row == rows_; }
  // See masked_rows.h. Each has the period of its Dating.
  [[nodiscard]] const std::map<Step, Moment>& unsummed() const { return unsummed_; }
  [[nodiscard]] bool IsMasked(std::uint64_t row) const { return masked_.contains(row); }
  [[nodiscard]] bool AnyMasked() const { return !masked_.empty(); }
  [[nodiscard]] std::size_t CountBelow(Step step) const;
  [[nodiscard]] const LoggedStep* Find(Step step) const;
  [[nodiscard]] std::span<const LoggedStep> InRow(std::uint64_t row) const;
  // For one of steps().
  [[nodiscard]] bool Lacks(const LoggedStep& step, std::uint32_t series) const;
  // One past the last row in that range which has the series, or 0. It came with step `since`.
  [[nodiscard]] std::uint64_t FilledTo(std::uint32_t series, Step since, std::uint64_t first_row,
                                       std::uint64_t end_row) const;
  [[nodiscard]] bool AnyLacks(std::uint32_t series) const { return ever_lacking_.contains(series); }

 private:
  struct Line {
    std::uint64_t end = 0;  // In the file.
    Checksum checksum = 0;  // Of the file up to there.
    const Lacking* lacking = nullptr;
  };

  void Note(std::string_view line, const LoggedStep& step, const Lacking& lacking);
  [[nodiscard]] Line LastLine() const { return lines_.empty() ? Line{} : lines_.back(); }
  [[nodiscard]] Result<io::Descriptor> OpenToWrite();
  [[nodiscard]] Status Commit(std::uint64_t rows);

  std::filesystem::path folder_;
  std::filesystem::path file_;
  bool is_own_file_ = false;
  std::vector<LoggedStep> steps_;
  std::vector<Line> lines_;
  std::set<Lacking> lackings_;  // A stream has few different ones.
  std::set<std::uint32_t> ever_lacking_;
  std::uint64_t rows_ = 0;
  std::map<Step, Moment> unsummed_;
  std::set<std::uint64_t> masked_;
  Source source_;
};

}  // namespace sluice::archive
