#include "dataset/netcdf_layout.h"

#include <algorithm>
#include <cmath>

#include <boost/algorithm/string.hpp>

#include "dataset/cell_methods.h"
#include "dataset/model_names.h"
#include "dataset/roles.h"
#include "geometry/box.h"
#include "packing/marks.h"
#include "protocol/declaration.h"

namespace sluice::dataset {
namespace {

void RemoveAttribute(ArraySpec& array, std::string_view name) {
  std::erase_if(array.attributes, [&](const Attribute& each) { return each.name == name; });
}

// An empty one removes the attribute.
void SetText(ArraySpec& array, const std::string& name, const std::string& text) {
  if (text == TextAttribute(array, name)) return;
  RemoveAttribute(array, name);
  if (!text.empty()) array.attributes.push_back(Attribute::Of(name, text));
}

// NCO finds what is missing by comparing, so a statistic needs another mark than NaN. The model's
// own will do only if no sum or mean can equal it.
double MarkOfStatistics(const ArraySpec& declared) {
  constexpr long double kBeyondData = 1e19L;
  for (const Bytes& mark : packing::StoredMarks(declared)) {
    const long double number = packing::RealOf(declared.dtype, mark);
    if (!IsInteger(declared.dtype) && std::abs(number) >= kBeyondData && std::isfinite(number))
      return static_cast<double>(number);
  }
  return kDefaultFillOfFloats;
}

class Planner {
 public:
  Planner(const Dataset& dataset, const NetcdfLayout::Choices& choices)
      : dataset_(dataset),
        choices_(choices),
        all_{.arrays = WithModelsNames(dataset)},
        coordinates_(CoordinatesOf({}, all_)),
        told_(ToldAxisOf(dataset.attributes())),
        time_(TimeAmong(all_.arrays, told_.value_or(""))) {
    ChooseAxis();
    unlimited_ = UnlimitedAxis();
  }

  [[nodiscard]] const std::string& unlimited() const { return unlimited_; }

  // CDO would take the steps' numbers for a field, and a model's file has no counts.
  [[nodiscard]] bool Shows(std::size_t number) const {
    if (number == 0) return has_rows_ && (choices_.is_lasting || all_.arrays[0].name == axis_);
    return !told_ || dataset_.is_reduced() || !CountsSteps(number);
  }

  [[nodiscard]] Result<NetcdfVariable> VariableOf(std::size_t number) const {
    const ArraySpec& array = all_.arrays[number];
    Result<std::optional<std::uint64_t>> only_row = std::nullopt;
    if (!array.fixed && !has_rows_) only_row = 0;
    if (!array.fixed && has_rows_ && MayBeGrid(array))
      only_row = choices_.only_row(dataset_.variables()[number]);
    if (!only_row) return Fail(only_row.error());

    ArraySpec shown = array;
    shown.dims.clear();
    shown.shape.clear();
    std::vector<std::optional<std::size_t>> axes;
    const auto add_axis = [&](bool is_shown, const std::string& name, std::uint64_t length) {
      axes.push_back(is_shown ? std::optional(shown.dims.size()) : std::nullopt);
      if (is_shown) shown.dims.push_back(name);
      if (is_shown) shown.shape.push_back(length);
    };
    if (!array.fixed) add_axis(!*only_row, axis_, choices_.rows);
    for (std::size_t axis = 0; axis < array.dims.size(); ++axis)
      add_axis(!IsTimesOwn(array.dims[axis]), array.dims[axis], array.shape[axis]);
    shown.fixed = shown.dims.empty() || shown.dims.front() != unlimited_;
    return NetcdfVariable{number, FormOf(number, std::move(shown), only_row->has_value()),
                          std::move(axes), only_row->value_or(0)};
  }

 private:
  // A coordinate with all the times of a file that had no unlimited dimension.
  [[nodiscard]] const ArraySpec* AxisOfTimes() const {
    const auto found = std::ranges::find_if(all_.arrays, [](const ArraySpec& array) {
      const std::string standard_name = TextAttribute(array, "standard_name");
      return IsNamedAfterItsAxis(array) && HasDates(array) &&
             (standard_name.empty() || standard_name == "time");
    });
    return found != all_.arrays.end() ? &*found : nullptr;
  }

  void ChooseAxis() {
    const bool has_time =
        time_ != nullptr && (HasDates(*time_) || (told_ && IsNamedAfterItsAxis(*time_)));
    const bool has_records = !told_.value_or("").empty();
    const ArraySpec* const times = has_time ? time_ : AxisOfTimes();
    const bool is_one_file = told_ && !dataset_.is_reduced();
    if (choices_.all_rows == 1 && !has_records &&
        (is_one_file || (!has_time && times != nullptr))) {
      has_rows_ = false;
      if (times != nullptr && times->dims.size() == 1) axis_ = times->dims.front();
      return;
    }
    axis_ = all_.arrays.front().name;
    if (choices_.is_dated && has_records) axis_ = told_.value_or("");
    if (choices_.is_dated && !has_records && has_time) {
      // A model may give the time an axis of one place, which the record axis then stands for.
      time_dims_ = time_->dims;
      axis_ = told_ && time_dims_.size() == 1 ? time_dims_.front() : time_->name;
    }
    const auto has_it = [&](const ArraySpec& array) {
      return std::ranges::count(array.dims, axis_) > 0;
    };
    while (!IsTimesOwn(axis_) && std::ranges::any_of(all_.arrays, has_it)) axis_ += '_';
    // CDO takes the coordinate of that axis for the time, whatever it holds.
    if (has_records && choices_.is_dated && all_.arrays.front().name == axis_)
      all_.arrays.front().name += '_';
  }

  [[nodiscard]] std::string UnlimitedAxis() const {
    const auto has_it_later = [&](const ArraySpec& array) {
      return !array.dims.empty() && std::count(array.dims.begin() + 1, array.dims.end(), axis_) > 0;
    };
    if (!has_rows_) return std::ranges::any_of(all_.arrays, has_it_later) ? "" : axis_;
    // CDO would take the rows for the times, and the times for levels.
    return axis_ == all_.arrays.front().name && AxisOfTimes() != nullptr ? "" : axis_;
  }

  [[nodiscard]] NetcdfForm FormOf(std::size_t number, ArraySpec shown, bool is_only_row) const {
    const ArraySpec& array = all_.arrays[number];
    const Origin& origin = dataset_.origins()[number];
    if (origin.is_as_written) {
      shown.attributes = AsInFile(origin.declared, array);
    } else if (dataset_.is_reduced()) {
      MendCellMethods(shown, IsNamedAfterItsAxis(shown) || IsBounds(array) || is_only_row);
    }
    const bool is_axis = IsNamedAfterItsAxis(shown) || IsBounds(array) ||
                         (shown.shape.empty() && coordinates_.contains(array.name));
    const bool is_extreme_time =
        time_ != nullptr && &array != time_ && !origin.declared.name.empty() &&
        origin.declared.name == dataset_.origins()[time_ - all_.arrays.data()].declared.name;
    if (is_extreme_time) SetText(shown, "axis", "");
    if ((CountsSteps(number) || is_extreme_time) && !is_axis)
      SetText(shown, "cdi", "ignore");  // CDO would see a field.
    if (choices_.is_lasting && has_rows_ && !shown.fixed)
      RemoveAttribute(shown, "actual_range");  // It was that of other rows.
    if (origin.is_as_written) return NetcdfForm::AsItIs(std::move(shown));

    NetcdfForm::Changes changes{.is_axis = is_axis};
    if (dataset_.is_reduced() && !is_axis && !array.fixed)
      changes.mark_for_nan = MarkOfStatistics(origin.declared);
    // CF before 1.9 does not know int64, and lets only integers be packed.
    changes.narrows =
        choices_.is_lasting && CountsSteps(number) && dataset_.step_end() <= INT32_MAX;
    changes.unpacks = choices_.is_lasting && dataset_.is_reduced() &&
                      array.dtype == DType::kFloat64 && origin.declared.dtype != array.dtype;
    return {shown, changes};
  }

  // An archive gives the marks the type in which Zarr's readers need them.
  static std::vector<Attribute> AsInFile(const ArraySpec& declared, const ArraySpec& array) {
    std::vector<Attribute> attributes = array.attributes;
    for (Attribute& each : attributes) {
      const Attribute* const own = FindAttribute(declared.attributes, each.name);
      if (own != nullptr && std::ranges::count(packing::kMarkAttributes, each.name) > 0)
        each = *own;
    }
    return attributes;
  }

  [[nodiscard]] bool IsTimesOwn(const std::string& dim) const {
    return std::ranges::count(time_dims_, dim) > 0;
  }

  [[nodiscard]] bool CountsSteps(std::size_t number) const {
    return all_.arrays[number].dtype == DType::kInt64 &&
           dataset_.origins()[number].declared.name.empty();
  }

  [[nodiscard]] const ArraySpec* OwnerOf(const ArraySpec& bounds) const {
    if (!coordinates_.contains(bounds.name)) return nullptr;
    const auto owner = std::ranges::find_if(
        all_.arrays, [&](const ArraySpec& each) { return HasAsBounds(each, bounds.name); });
    return owner != all_.arrays.end() ? &*owner : nullptr;
  }

  [[nodiscard]] bool IsBounds(const ArraySpec& array) const { return OwnerOf(array) != nullptr; }

  // The archive has added a method last, in the name of its own axis.
  void MendCellMethods(ArraySpec& shown, bool is_no_field) const {
    std::string methods = TextAttribute(shown, "cell_methods");
    const std::string old_axis = "step: ";
    if (const std::size_t added = methods.rfind(old_axis);
        added != std::string::npos && (added == 0 || methods[added - 1] == ' ')) {
      methods = WithCellMethod(boost::trim_copy(methods.substr(0, added)), axis_,
                               methods.substr(added + old_axis.size()));
    }
    SetText(shown, "cell_methods", is_no_field ? WithCellMethod(methods, axis_, "") : methods);
  }

  // A step that was a record says what has records. Other steps may each bring the grid, and CDO
  // cannot read one that has a time axis. A view must open at once, so it looks only if it has to.
  [[nodiscard]] bool MayBeGrid(const ArraySpec& array) const {
    if (!told_.value_or("").empty() || !(choices_.is_lasting || told_ || !time_dims_.empty()))
      return false;
    if (!coordinates_.contains(array.name) || IsTime(array) || core::ArrayBytes(array) == 0 ||
        std::ranges::any_of(array.dims, [&](const std::string& dim) { return IsTimesOwn(dim); })) {
      return false;
    }
    const ArraySpec* const owner = OwnerOf(array);
    if (owner != nullptr) return !IsTime(*owner) && !IsFieldLike(*owner);
    return !IsFieldLike(array) && (told_ || choices_.all_rows > 1 || !MayTravel(array));
  }

  // Such as the surface pressure of hybrid levels, or the volume of an ocean's cells.
  [[nodiscard]] bool IsFieldLike(const ArraySpec& array) const {
    return std::ranges::any_of(all_.arrays, [&](const ArraySpec& other) {
      const auto names_it = [&](const char* attribute, const std::string& key) {
        return boost::contains(TextAttribute(other, attribute) + " ",
                               key + ": " + array.name + " ");
      };
      const auto is_others = [&](const std::string& dim) {
        return std::ranges::count(other.dims, dim) > 0;
      };
      return names_it("cell_measures", "volume") ||
             (names_it("formula_terms", "") && !std::ranges::all_of(array.dims, is_others));
    });
  }

  // As the position of a ship or of floats does, which one row cannot show.
  [[nodiscard]] bool MayTravel(const ArraySpec& array) const {
    const auto is_at_it = [&](const ArraySpec& field) {
      return boost::contains(" " + TextAttribute(field, "coordinates") + " ",
                             " " + array.name + " ");
    };
    constexpr std::uint64_t kLeastMesh = 1024;
    return array.shape.size() < 2 && geometry::Elements(array.shape) < kLeastMesh &&
           !IsNamedAfterItsAxis(array) && TextAttribute(array, "bounds").empty() &&
           TextAttribute(array, "positive").empty() && TextAttribute(array, "axis") != "Z" &&
           std::ranges::any_of(all_.arrays, is_at_it);
  }

  const Dataset& dataset_;
  const NetcdfLayout::Choices& choices_;
  Declaration all_;
  const ArrayNames coordinates_;
  const std::optional<std::string> told_;
  const ArraySpec* const time_;
  bool has_rows_ = true;  // Otherwise its one row is the whole file.
  std::string axis_;
  std::string unlimited_;
  std::vector<std::string> time_dims_;
};

}  // namespace

Result<NetcdfLayout> NetcdfLayout::Of(const Dataset& dataset, const Choices& choices) {
  const Planner planner(dataset, choices);
  const std::string& axis = planner.unlimited();
  NetcdfLayout layout{axis.empty() ? "" : NetcdfName(axis), NetcdfAttributes(dataset.attributes())};
  std::erase_if(layout.attributes,
                [](const Attribute& each) { return each.name == kRecordDimension; });
  for (std::size_t number = 0; number < dataset.variables().size(); ++number) {
    if (!planner.Shows(number)) continue;
    Result<NetcdfVariable> variable = planner.VariableOf(number);
    if (!variable) return Fail(variable.error());
    layout.variables.push_back(std::move(*variable));
  }
  return layout;
}

}  // namespace sluice::dataset
