#include "dataset/outline.h"

#include <algorithm>
#include <limits>

#include "base/text.h"
#include "client/archive_calls.h"
#include "dataset/netcdf_form.h"
#include "dataset/region.h"
#include "dataset/roles.h"
#include "dataset/row_ranges.h"
#include "dataset/valid_range.h"
#include "geometry/box.h"
#include "packing/marks.h"
#include "protocol/declaration.h"

namespace sluice::dataset {
namespace {

// With the type in which it is read, and the number that marks what is missing.
ArraySpec AsShown(const ArraySpec& array) {
  ArraySpec shown = array;
  shown.dims = DimensionsOf(array);
  const std::vector<Bytes> marks = packing::StoredMarks(array);
  shown.fill = marks.empty() || array.dtype == DType::kBool ? Bytes() : marks.front();
  if (array.dtype == DType::kBfloat16) {
    shown.dtype = DType::kFloat32;
    if (!shown.fill.empty()) shown.fill.insert(shown.fill.begin(), 2, std::byte{});
  }
  constexpr double kNan = std::numeric_limits<double>::quiet_NaN();
  if (!shown.fill.empty()) return shown;
  if (shown.dtype == DType::kFloat16) shown.fill = FillValue(Float16(kNan));
  if (shown.dtype == DType::kFloat32) shown.fill = FillValue(static_cast<float>(kNan));
  if (shown.dtype == DType::kFloat64) shown.fill = FillValue(kNan);
  if (shown.dtype == DType::kComplex64) shown.fill = FillValue(std::complex<float>(kNan));
  if (shown.dtype == DType::kComplex128) shown.fill = FillValue(std::complex<double>(kNan));
  return shown;
}

// A file's integers that have no mark keep their type, and have netCDF's own where unwritten.
void ShowAsWritten(ArraySpec& variable, Origin& origin) {
  origin.is_as_written = true;
  if (!IsInteger(origin.declared.dtype) || !packing::StoredMarks(origin.declared).empty()) return;
  variable.dtype = origin.declared.dtype;
  variable.fill.clear();
  origin.unwritten = DefaultFillOfIntegers(variable.dtype);
}

class Outliner {
 public:
  Outliner(const Sources& sources, Timeout timeout, const ArchivedRows* archive,
           const LiveRows* live)
      : outline_{sources, timeout}, archive_(archive), live_(live) {
    AddVariable({.name = "step",
                 .dtype = DType::kInt64,
                 .shape = {},
                 .attributes = {Attribute::Of("long_name", "step")}},
                {});
  }

  void AddArchive() {
    const Sources& sources = outline_.sources;
    const std::vector<ArchivedRow>& all = archive_->rows;
    auto next = std::ranges::lower_bound(all, sources.first_step, {}, &ArchivedRow::step);
    first_place_ = next - all.begin();
    for (; next != all.end() && next->step <= sources.last_step; ++next)
      outline_.rows.push_back({next->step, next->fingerprint});
    outline_.archived = outline_.rows.size();
    outline_.is_reduced = archive_->shown.IsReduced();
    if (!archive_->rows.empty()) outline_.step_end = archive_->rows.back().last + 1;
    if (outline_.rows.empty()) return;
    outline_.attributes = archive_->shown.attributes;
    std::map<std::string, std::string> vacated;  // Names of values that no shown row has, by array.
    std::vector<std::size_t> turns;              // The rows that are of another kind than the last.
    for (std::size_t row = 0; row < outline_.archived; ++row) {
      if (row == 0 || all[first_place_ + row].kind != all[first_place_ + row - 1].kind)
        turns.push_back(row);
    }
    Declaration declared_all;
    for (const ShownVariable& each : archive_->shown.variables) {
      if (each.array) declared_all.arrays.push_back(*each.array);
    }
    const ArrayNames coordinates = CoordinatesOf({}, declared_all);
    for (const ShownVariable& each : archive_->shown.variables) {
      const bool counts_only = !each.array;
      if (counts_only ? live_ != nullptr : each.since > LastArchived()) continue;
      const Step replaced = ReplacedFrom(each);
      ArraySpec variable = each.stored;
      if (replaced <= outline_.rows.front().step ||
          (!counts_only && !coordinates.contains(each.array->name) && IsGoneBy(each, replaced))) {
        vacated.try_emplace(each.array->name, variable.name);
        continue;
      }
      if (!counts_only && vacated.contains(each.array->name))
        variable.name = std::move(vacated.extract(each.array->name).mapped());
      if (replaced > LastArchived()) {
        std::erase_if(variable.attributes,
                      [](const Attribute& one) { return one.name == kReplacedAttribute; });
      }
      if (!counts_only) arrays_[each.array->name] = {*each.array, outline_.variables.size(), &each};
      const auto since = std::ranges::lower_bound(outline_.rows, each.since, {}, &Row::step);
      const std::size_t row =
          std::min<std::size_t>(since - outline_.rows.begin(), outline_.archived - 1);
      const ArraySpec declared = each.array.value_or(ArraySpec());
      Origin origin{declared.name, each.stored.name, row, row, declared};
      if (each.is_as_written) ShowAsWritten(variable, origin);
      if (!counts_only && !variable.fixed) NoteArchivedRanges(each, turns, origin);
      AddVariable(std::move(variable), std::move(origin));
    }
  }

  Status AddStep(const OpenStep& step) {
    const Declaration& declaration = step.declaration();
    if (outline_.rows.empty()) outline_.attributes = declaration.attributes;
    outline_.rows.push_back({step.step(), step.fingerprint()});
    const bool repeats = last_ != nullptr && (last_ == &declaration || *last_ == declaration);
    last_ = declarations_.emplace_back(&declaration);
    if (!repeats) NoteLeftOut(declaration);
    Status status;
    for (const ArraySpec& array : declaration.arrays) {
      if (!status || IsAdiosMetadata(array)) continue;
      const auto known = arrays_.find(array.name);
      if (known == arrays_.end()) {
        status = AddArray(step, array, array.name);
        continue;
      }
      if (!repeats) status = CheckFits(array, known->second);
      if (const std::size_t number = known->second.variable;
          !repeats && !outline_.variables[number].fixed) {
        NoteRange(outline_.rows.size() - 1, RangeAttributesOf(array), outline_.origins[number]);
      }
      if (status && outline_.variables[known->second.variable].fixed)
        status = CheckValues(step, array, known->second);
    }
    return status.map_error([&](Error error) {
      if (error.code != Code::kConflict) return error;
      error.message = fmt::format(
          "{} does not fit the steps before it: {}. Open the steps from there on by themselves",
          core::NameOf(outline_.sources.stream, step.step()), error.message);
      return error;
    });
  }

  Outline Finish() && {
    Renames renames;
    for (std::size_t each = 0; each < outline_.variables.size(); ++each) {
      SettleRange(outline_.is_reduced, outline_.variables[each], outline_.origins[each]);
      const std::string& array = outline_.origins[each].array;
      const std::string& name = outline_.variables[each].name;
      if (name != array && IsVariableOf(array, name)) renames.emplace(array, name);
    }
    for (ArraySpec& variable : outline_.variables) RenameReferences(renames, variable.attributes);
    RenameReferences(renames, outline_.attributes);
    if (!outline_.rows.empty())
      outline_.step_end = std::max(outline_.step_end, outline_.rows.back().step + 1);
    const Declaration all{.arrays = outline_.variables, .attributes = outline_.attributes};
    outline_.axis = RecordAxisOf(all).value_or("step");
    outline_.undated = FirstUndated(all);
    for (ArraySpec& variable : outline_.variables) {
      if (variable.fixed) continue;
      variable.dims.insert(variable.dims.begin(), outline_.axis);
      variable.shape.insert(variable.shape.begin(), outline_.rows.size());
    }
    return std::move(outline_);
  }

 private:
  struct Known {
    ArraySpec declared;
    std::size_t variable = 0;
    const ShownVariable* stored = nullptr;
    std::optional<Checksum> values{};  // If it has no record axis.
    std::uint64_t fixed_sum = 0;       // A step with this one has those values.
  };

  // A file would have no place for what is missing there, so the variable needs its mark.
  void NoteLeftOut(const Declaration& step) {
    std::set<std::string_view> names;
    for (const ArraySpec& array : step.arrays) names.insert(array.name);
    for (const auto& [name, known] : arrays_) {
      if (!names.contains(name) && !outline_.variables[known.variable].fixed)
        outline_.origins[known.variable].is_as_written = false;
    }
  }

  // Only the ranks of a shared file or of tiles can leave a part of an array out.
  [[nodiscard]] Result<bool> IsAsWritten(const OpenStep& step, const ArraySpec& array) const {
    const Declaration& declaration = step.declaration();
    if (!ToldAxisOf(declaration.attributes) || (outline_.rows.size() > 1 && !array.fixed))
      return false;
    if (declaration.participants == 1 || core::ArrayBytes(array) == 0) return true;
    const Box whole = geometry::Whole(array.shape);
    return step.HolesWithin(array.name, whole, outline_.timeout)
        .map([&](const std::vector<Box>& holes) {
          return holes.empty() || holes == std::vector{whole};
        });
  }

  [[nodiscard]] bool Has(std::size_t row, const Known& known) const {
    if (row < outline_.archived)
      return known.stored != nullptr && archive_->Has(*known.stored, first_place_ + row);
    return std::ranges::count(declarations_[row - outline_.archived]->arrays, known.declared.name,
                              &ArraySpec::name) > 0;
  }

  [[nodiscard]] std::optional<Step> FirstUndated(const Declaration& all) const {
    const ArraySpec* const clock = TimeAmong(all.arrays, ToldAxisOf(all.attributes).value_or(""));
    if (clock == nullptr || !(HasDates(*clock) || clock->name == outline_.axis))
      return std::nullopt;
    const auto time = arrays_.find(outline_.origins[clock - all.arrays.data()].array);
    if (time == arrays_.end()) return std::nullopt;
    std::vector<std::size_t> dated;
    std::vector<std::size_t> undated;
    for (std::size_t row = 0; row < outline_.rows.size(); ++row)
      (Has(row, time->second) ? dated : undated).push_back(row);
    if (undated.empty()) return std::nullopt;
    const ArrayNames coordinates = CoordinatesOf({}, all);
    auto first = undated.end();
    for (const auto& array : arrays_) {
      const ArraySpec& variable = all.arrays[array.second.variable];
      const auto has_it = [&](std::size_t row) { return Has(row, array.second); };
      if (!variable.fixed && !coordinates.contains(variable.name) &&
          std::ranges::any_of(dated, has_it)) {
        first = std::find_if(undated.begin(), first, has_it);
      }
    }
    return first != undated.end() ? std::optional(outline_.rows[*first].step) : std::nullopt;
  }

  [[nodiscard]] Step LastArchived() const {
    return std::ranges::lower_bound(archive_->rows, outline_.rows.back().step, {},
                                    &ArchivedRow::step)
        ->last;
  }

  void NoteArchivedRanges(const ShownVariable& variable, std::span<const std::size_t> turns,
                          Origin& origin) const {
    const std::span rows = std::span(archive_->rows).subspan(first_place_, outline_.archived);
    const std::size_t first =
        std::ranges::lower_bound(rows, variable.since, {}, &ArchivedRow::last) - rows.begin();
    const auto note = [&](std::size_t row) {
      if (row >= rows.size() || !archive_->StepHad(variable, rows[row])) return;
      const auto& ranges = archive_->kinds[rows[row].kind]->ranges;
      const auto own = ranges.find(origin.declared.name);
      NoteRange(row,
                own != ranges.end() ? RangeFromLog(own->second, origin.declared)
                                    : RangeAttributesOf(origin.declared),
                origin);
    };
    note(first);
    std::for_each(std::ranges::upper_bound(turns, first), turns.end(), note);
  }

  // Whether it is fixed, and no shown row has it before the step that replaces it.
  [[nodiscard]] bool IsGoneBy(const ShownVariable& variable, Step replaced) const {
    const std::span rows = std::span(archive_->rows).subspan(first_place_, outline_.archived);
    return variable.stored.fixed && std::ranges::none_of(rows, [&](const ArchivedRow& row) {
             return row.step < replaced && archive_->StepHad(variable, row);
           });
  }

  // The step from which a fixed array has other values than this variable's.
  [[nodiscard]] Step ReplacedFrom(const ShownVariable& variable) const {
    if (!variable.array || !variable.array->fixed) return UINT64_MAX;
    const std::vector<ShownVariable>& all = archive_->shown.variables;
    const auto next = std::ranges::find_if(all, [&](const ShownVariable& other) {
      return other.since > variable.since && other.array &&
             other.array->name == variable.array->name;
    });
    return next != all.end() ? next->since : UINT64_MAX;
  }

  // In a dataset an axis has one length, and a name stands for one variable.
  void AddVariable(ArraySpec variable, Origin origin) {
    const bool is_axis = variable.fixed && IsNamedAfterItsAxis(variable);
    for (std::size_t axis = 0; axis < variable.dims.size(); ++axis) {
      std::string& dim = variable.dims[axis];
      const auto is_taken = [&] {
        return lengths_.contains(dim) ? lengths_[dim] != variable.shape[axis]
                                      : names_.contains(dim);
      };
      while (is_taken()) dim += '_';
      lengths_[dim] = variable.shape[axis];
    }
    if (is_axis) variable.name = variable.dims.front();
    while ((!is_axis && lengths_.contains(variable.name)) || !names_.insert(variable.name).second)
      variable.name += '_';
    outline_.variables.push_back(std::move(variable));
    origin.oldest_row = origin.row;
    outline_.origins.push_back(std::move(origin));
  }

  Status AddArray(const OpenStep& step, const ArraySpec& array, std::string name) {
    ArraySpec variable = AsShown(array);
    variable.name = std::move(name);
    variable.fixed = array.fixed || IsCoordinateOfItsAxis(array, step.declaration());
    Known& known = arrays_[array.name] = {array, outline_.variables.size()};
    Origin origin{.array = array.name, .row = outline_.rows.size() - 1, .declared = array};
    const Result<bool> is_as_written = IsAsWritten(step, array);
    if (!is_as_written) return Fail(is_as_written.error());
    if (*is_as_written) ShowAsWritten(variable, origin);
    if (!variable.fixed) NoteRange(origin.row, RangeAttributesOf(array), origin);
    AddVariable(std::move(variable), std::move(origin));
    if (!array.fixed || array.shared)
      return outline_.variables.back().fixed ? CheckValues(step, array, known) : Status();
    known.fixed_sum = client::ArchiveCalls::FixedSumOf(step);
    first_steps_.insert_or_assign(array.name, step);
    return {};
  }

  [[nodiscard]] Status CheckFits(const ArraySpec& array, const Known& known) const {
    std::string_view changed = ChangeOf(known.declared, array);
    if (changed.empty() && outline_.variables[known.variable].dtype != AsShown(array).dtype)
      changed = "stored type, which the archive has widened to mark holes,";
    if (changed.empty()) return {};
    return Fail(Code::kConflict, "array {} has changed its {}", Quoted(array.name), changed);
  }

  // From the archive, if there is no step.
  [[nodiscard]] Result<Checksum> ValuesOf(const Known& known, const OpenStep* step) const {
    const ArraySpec& variable = outline_.variables[known.variable];
    Bytes values(core::ArrayBytes(variable));
    const Target whole = Spelt(
        {known.declared.name, geometry::Whole(variable.shape), variable.dtype, values.data()});
    if (values.empty()) return Checksum{};
    const Bytes& unwritten = outline_.origins[known.variable].unwritten;
    const Status read = step != nullptr ? live_->Get(*step, whole, known.declared, variable.fill)
                                        : archive_->Read(*known.stored, 0, whole, unwritten);
    if (read || step == nullptr || read.error().code != Code::kHole)
      return read.map([&] { return ChecksumOf(values); });
    if (!unwritten.empty()) {
      return live_->GetAroundHoles(*step, whole, unwritten).map([&](const auto& /*parts*/) {
        return ChecksumOf(values);
      });
    }
    // Its holes must not pass for zeros that were put.
    return live_->GetAroundHoles(*step, whole, Bytes(SizeOf(variable.dtype)))
        .map([&](const std::vector<Target>& /*parts*/) { return HashOf(ChecksumOf(values)); });
  }

  // As in an archive, a fixed array that is no grid or coordinate gets a further variable.
  Status CheckValues(const OpenStep& step, const ArraySpec& array, Known& known) {
    const std::uint64_t sum =
        array.fixed && !array.shared ? client::ArchiveCalls::FixedSumOf(step) : 0;
    if (sum == 0 || sum != known.fixed_sum) {
      const auto first = first_steps_.find(array.name);
      if (!known.values && (known.stored != nullptr || first != first_steps_.end())) {
        const Result<Checksum> before =
            ValuesOf(known, known.stored != nullptr ? nullptr : &first->second);
        if (!before) return Fail(before.error());
        known.values = *before;
      }
      const Result<Checksum> now = ValuesOf(known, &step);
      // Its row can now come only from the archive, which takes no step with another grid.
      if (!now && IsGone(now.error()) && known.stored != nullptr &&
          !MayHaveEditions(array, step.declaration())) {
        return {};
      }
      if (!now) return Fail(now.error());
      if (known.values.value_or(*now) != *now) {
        if (!MayHaveEditions(array, step.declaration()))
          return Fail(Code::kConflict, "array {} has changed its values", Quoted(array.name));
        const std::size_t earlier = known.variable;
        Status added = AddArray(step, array, EditionOf(array.name, step.step()));
        outline_.variables[earlier].attributes.push_back(
            Attribute::Of(kReplacedAttribute, outline_.variables.back().name));
        return added;
      }
      known.values = *now;
      known.fixed_sum = sum;
    }
    if (known.stored == nullptr) outline_.origins[known.variable].row = outline_.rows.size() - 1;
    return {};
  }

  Outline outline_;
  const ArchivedRows* archive_;
  const LiveRows* live_;
  std::size_t first_place_ = 0;                   // Of the first row, in the archive.
  std::vector<const Declaration*> declarations_;  // Of the live rows.
  const Declaration* last_ = nullptr;
  std::map<std::string, Known> arrays_;
  std::map<std::string, OpenStep> first_steps_;  // Of fixed arrays, which are read only if need be.
  std::set<std::string> names_;
  std::map<std::string, std::uint64_t> lengths_;
};

}  // namespace

Result<Outline> OutlineOf(const Sources& sources, Timeout timeout, const ArchivedRows* archive,
                          const LiveRows* live, std::span<const OpenStep> steps) {
  Outliner outliner(sources, timeout, archive, live);
  if (archive != nullptr) outliner.AddArchive();
  for (const OpenStep& step : steps) {
    if (Status added = outliner.AddStep(step); !added) return Fail(added.error());
  }
  return std::move(outliner).Finish();
}

}  // namespace sluice::dataset
