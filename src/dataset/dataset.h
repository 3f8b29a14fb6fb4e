// A stream's live steps, its archive or both, as variables along one record axis. xarray and the
// netCDF layer read through this. See journal/one-dataset.md.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/basics.h"
#include "sluice/client.h"

namespace sluice::dataset {

struct ArchivedRows;

struct Sources {
  std::string stream{};   // Empty: the archive alone.
  std::string archive{};  // Its folder. Empty: the live steps alone.
  Step first_step = 0;    // Only these rows are shown.
  Step last_step = kMaxStep;
};

struct RangeOfRows {
  std::uint64_t first_row = 0;
  std::vector<Attribute> attributes{};
};

// Where a variable's values are.
struct Origin {
  std::string array{};   // In live steps. Empty for one that is not in those.
  std::string stored{};  // In the archive.
  // For a fixed one, two rows that have it. The newest is the last to be freed, and the oldest the
  // last to be rewound.
  std::uint64_t row = 0;
  std::uint64_t oldest_row = 0;
  ArraySpec declared{};  // It has no name if the variable is Sluice's own.
  // It is a netCDF file's variable, and lacks only what the model has left unwritten. So it reads
  // as it would from that file.
  bool is_as_written = false;
  Bytes unwritten{};                  // What those elements hold, if it has no `fill`.
  std::vector<RangeOfRows> ranges{};  // If its valid range changes. See row_ranges.h.
};

// Its rows are fixed when it opens. It is an observer, and so holds and releases nothing. Any
// threads may use it at once.
class Dataset {
 public:
  // It needs the client only for a stream. It joins the two only if the archive has every step
  // unreduced. kConflict if an array changes its form from one step to another.
  [[nodiscard]] static Result<Dataset> Open(const Sources& sources,
                                            const std::optional<Client>& client,
                                            Timeout timeout = kDefaultTimeout);
  // Of an archive that is loaded already: its rows from `first` to `last`, by their places there.
  [[nodiscard]] static Result<Dataset> Of(const std::shared_ptr<const ArchivedRows>& archive,
                                          std::uint64_t first, std::uint64_t last);
  // The very same rows, in another process of this release.
  [[nodiscard]] Bytes Save() const;
  [[nodiscard]] static Result<Dataset> Restore(ByteView saved, std::optional<Client> client);

  // It is named after the steps' time if they have one, and is otherwise "step".
  [[nodiscard]] const std::string& axis() const;
  [[nodiscard]] std::uint64_t rows() const;
  // That row's step, and its fingerprint.
  [[nodiscard]] std::pair<Step, std::uint64_t> StepOf(std::uint64_t row) const;
  // The first step that lacks the axis's time, but has a field that steps with a time have too.
  [[nodiscard]] std::optional<Step> undated() const;
  // Those of its first step.
  [[nodiscard]] const std::vector<Attribute>& attributes() const;
  // The record axis is the first of each that is not `fixed`, and all axes have names. `fill` marks
  // what is missing, if anything can. The first variable has the steps' numbers.
  [[nodiscard]] const std::vector<ArraySpec>& variables() const;
  [[nodiscard]] const std::vector<Origin>& origins() const;  // By variable.
  [[nodiscard]] bool is_reduced() const;                     // Its rows are statistics of steps.
  // One past the last step of its rows, or of its archive if that is later.
  [[nodiscard]] Step step_end() const;
  // The first that has this array's values, since its own name may differ. Null if none has.
  [[nodiscard]] const ArraySpec* VariableOf(std::string_view array) const;

  // As OpenStep::Get, for a piece of a variable's own type, with no index list. A row whose step
  // has gone or been rewound is an error. So is one that lacks the array, if that has no `fill`.
  [[nodiscard]] Status Read(const Target& piece) const;

  // The same for each. Those of one live row need only one request.
  [[nodiscard]] Status ReadAll(std::span<const Target> pieces) const;

  // For one who has kept values of that row. If this is false, read them again to learn why.
  [[nodiscard]] bool StillHas(std::uint64_t row) const;

  class Parts;

 private:
  explicit Dataset(std::shared_ptr<const Parts> parts) : parts_(std::move(parts)) {}

  std::shared_ptr<const Parts> parts_;
};

}  // namespace sluice::dataset
