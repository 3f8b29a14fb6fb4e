// The arrays that an archive has met, and the Zarr variables that it makes of them.
#pragma once

#include <algorithm>
#include <filesystem>
#include <map>

#include "archive/missing_times.h"
#include "archive/series/recipe.h"
#include "archive/series/step_log.h"
#include "archive/storage.h"
#include "dataset/roles.h"

namespace sluice::archive {

// Where an archive keeps what is not Zarr's.
[[nodiscard]] inline std::filesystem::path OwnFolder(const std::filesystem::path& archive) {
  return archive / ".sluice";
}

inline constexpr const char* kStepAxis = "step";
inline constexpr const char* kStepCount = "step_count";

// One array, along the stream.
struct Series {
  ArraySpec declared;  // In the first step that had it,
  Step since = 0;      // which is this one.
  // It is fixed, or named after its one axis. So it is stored once, with these values and no step
  // axis. See stored_once.h.
  std::optional<Checksum> coordinate{};
  ZarrForm form{};
  Dims tile{};                          // The shape of a chunk, without the step axis.
  std::vector<Statistic> statistics{};  // The recipe's, but for times, bounds and the like.
  // As the store has them. Only a clash makes them differ from what was declared.
  std::vector<std::string> variables{};  // One for each statistic.
  std::vector<std::string> dims{};
  std::string count_variable{};  // It exists only if some steps lack the array.
  bool has_late_mark = false;    // Its form gained the fill value later. See integer_marks.h.
  bool hides_mark = false;       // From Zarr, since readers would round its values to mask that.
  // It holds a time's bounds, so in place of a mean it gets the span of its steps.
  bool spans = false;
  bool once_spanned = false;    // Release 0.5.0 began it, and did that with all bounds.
  bool is_field = true;         // Otherwise it says when or where the fields are. See roles.h.
  bool descends = false;        // Its least stored number is its greatest value.
  Times times{};                // Of all the steps that have had it.
  std::uint64_t fixed_sum = 0;  // A step with this one has the same values, if it is fixed.
  bool is_edition = false;  // It has the later values of a fixed array that an earlier series has.
  std::vector<Checksum> tile_checksums{};  // If it is stored once.
  bool is_as_written = false;              // As in dataset::Origin.

  [[nodiscard]] bool HasOnlyMeans() const {
    return std::ranges::all_of(statistics, IsAddedUp);
  }  // Or sums.
  [[nodiscard]] Storage storage() const { return {declared, form}; }
  // Fails unless a later step's array can be stored with the earlier ones, and read as they are.
  [[nodiscard]] Status CheckFits(const ArraySpec& now) const;
};

struct Catalog {
  Recipe recipe;
  std::uint64_t version = 0;  // Drawn whenever it is written.
  // These come from the first step.
  Step first_step = 0;
  Step period_start = 0;
  std::uint64_t mark = 0;  // As in Manifest.
  std::vector<Attribute> attributes{};
  std::vector<Series> series{};  // In the order in which they were met.
  std::uint64_t id = 0;          // Of the folder. Release 0.4.0 drew none.
  bool has_begun = false;        // It has had a step, though that may have been taken back.
  // Of the rows. It is named after the first step's time, if that has one.
  std::string axis = kStepAxis;
  bool names_axis = true;  // Not if release 0.5.0 or an earlier one began the folder.
  // If the recipe goes by the calendar: the arrays that date the steps.
  std::string time{};
  std::string time_bounds{};
  // A time without bounds gets a variable with each row's first and last, along an axis of two.
  std::string made_bounds{};
  std::string made_bounds_axis{};

  // Names the variables of a step's new arrays, and adds them.
  void Add(std::vector<Series> met);

  // What a row holds of the series' statistic of that number.
  [[nodiscard]] ArraySpec Variable(const Series& one, std::size_t statistic) const;
  // Null unless a rewind has given that fixed array other values.
  [[nodiscard]] const Series* NextEditionOf(const Series& one) const;
  [[nodiscard]] bool InOnePeriod(const LoggedStep& one, const LoggedStep& other) const;
  [[nodiscard]] bool EndsPeriod(const LoggedStep& step) const;
  // The arrays whose variables have other names.
  [[nodiscard]] dataset::Renames Renamed() const;
  // Of all series, in their order.
  [[nodiscard]] std::vector<ArraySpec> Declared() const;

  // kUnavailable if the folder is no archive.
  [[nodiscard]] static Result<Catalog> Read(const std::filesystem::path& archive);
  [[nodiscard]] Status Write(const std::filesystem::path& archive);
};

}  // namespace sluice::archive
