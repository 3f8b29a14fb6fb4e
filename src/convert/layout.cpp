#include "convert/layout.h"

#include <algorithm>
#include <cmath>

#include <boost/algorithm/string.hpp>

#include "archive/series/catalog.h"
#include "archive/storage.h"
#include "archive/time/cell_methods.h"
#include "dataset/roles.h"
#include "geometry/box.h"
#include "packing/unaligned.h"
#include "protocol/declaration.h"

namespace sluice::convert {
namespace {

using archive::TextAttribute;

void Remove(ArraySpec& array, std::string_view name) {
  std::erase_if(array.attributes, [&](const Attribute& each) { return each.name == name; });
}

// An empty one removes the attribute.
void SetText(ArraySpec& array, const std::string& name, const std::string& text) {
  if (text == TextAttribute(array, name)) return;
  Remove(array, name);
  if (!text.empty()) array.attributes.push_back(Attribute::Of(name, text));
}

// The means of one grid over periods of different lengths differ by their rounding.
bool AreAlike(ByteView one, ByteView other, bool are_means) {
  if (std::memcmp(one.data(), other.data(), one.size()) == 0) return true;
  for (std::size_t at = 0; are_means && at < one.size(); at += sizeof(double)) {
    const auto mine = packing::Load<double>(&one[at]);
    const auto theirs = packing::Load<double>(&other[at]);
    const bool is_close = mine == theirs || std::abs(mine - theirs) <= 1e-12 * std::abs(mine);
    if (!is_close && !(std::isnan(mine) && std::isnan(theirs))) return false;
  }
  return are_means;
}

class Planner {
 public:
  Planner(const Source& source, const dataset::Dataset& part, const Rows& rows, bool is_dated)
      : source_(source),
        rows_(rows),
        all_{.arrays = ArraysOf(part)},
        coordinates_(dataset::CoordinatesOf({}, all_)),
        axis_(is_dated ? source.whole().axis() : archive::kStepAxis),
        are_reduced_(std::ranges::count(source.archive()->shown.variables, archive::kStepCount,
                                        [](const auto& each) { return each.stored.name; }) > 0) {
    const std::optional<archive::Clock> clock = source.clock();
    if (!is_dated || !clock || (axis_ != archive::kStepAxis && axis_ != clock->time->name)) return;
    axis_ = clock->time->name;
    time_dims_ = clock->time->dims;
  }

  [[nodiscard]] const std::string& axis() const { return axis_; }
  [[nodiscard]] const std::vector<ArraySpec>& arrays() const { return all_.arrays; }

  [[nodiscard]] Result<Column> ColumnOf(const ArraySpec& array) const {
    return OnlyRowOf(array).map([&](std::optional<std::uint64_t> only_row) {
      ArraySpec shown = array;
      shown.fixed = array.fixed || only_row;
      DropTimesOwnAxes(shown);
      if (!shown.fixed) {
        shown.dims.insert(shown.dims.begin(), axis_);
        shown.shape.insert(shown.shape.begin(), rows_.size());
      }
      const bool is_axis = dataset::IsNamedAfterItsAxis(shown) || IsBounds(array) ||
                           (shown.shape.empty() && coordinates_.contains(array.name));
      if (are_reduced_) MendCellMethods(shown, is_axis || only_row);
      const bool is_extreme_time = IsExtremeOfTime(array);
      if (is_extreme_time) SetText(shown, "axis", "");
      const bool counts_steps = CountsSteps(array);
      if ((counts_steps || is_extreme_time) && !is_axis)
        SetText(shown, "cdi", "ignore");  // CDO would see a field.
      if (counts_steps && source_.archive()->rows.back().last <= INT32_MAX)
        shown.dtype = DType::kInt32;
      if (!shown.fixed) Remove(shown, "actual_range");  // It was that of other rows.
      const std::optional<Scaling> scaling = ScalingToApply(array);
      if (scaling) Remove(shown, "scale_factor");
      if (scaling) Remove(shown, "add_offset");
      return Column{array, {shown, is_axis}, only_row, shown.dtype != array.dtype, scaling};
    });
  }

 private:
  [[nodiscard]] bool IsBounds(const ArraySpec& array) const {
    return coordinates_.contains(array.name) &&
           std::ranges::any_of(all_.arrays, [&](const ArraySpec& owner) {
             return dataset::HasAsBounds(owner, array.name);
           });
  }

  [[nodiscard]] bool IsExtremeOfTime(const ArraySpec& array) const {
    return array.name != axis_ &&
           std::ranges::any_of(source_.archive()->shown.variables, [&](const auto& each) {
             return each.array && each.array->name == axis_ && each.stored.name == array.name;
           });
  }

  // The mean of packed integers is a float64, and CF lets only integers be packed.
  [[nodiscard]] std::optional<Scaling> ScalingToApply(const ArraySpec& array) const {
    const Scaling scaling{static_cast<double>(archive::FirstNumberOf(array, "scale_factor", 1)),
                          static_cast<double>(archive::FirstNumberOf(array, "add_offset", 0))};
    const auto had_other_type = [&](const auto& each) {
      return each.array && each.stored.name == array.name && each.array->dtype != array.dtype;
    };
    const bool applies = are_reduced_ && array.dtype == DType::kFloat64 &&
                         (scaling.factor != 1 || scaling.offset != 0) &&
                         std::ranges::any_of(source_.archive()->shown.variables, had_other_type);
    return applies ? std::optional(scaling) : std::nullopt;
  }

  [[nodiscard]] bool CountsSteps(const ArraySpec& array) const {
    if (array.dtype != DType::kInt64) return false;
    return array.name == archive::kStepAxis ||
           std::ranges::any_of(source_.archive()->shown.variables, [&](const auto& each) {
             return !each.array && each.stored.name == array.name;
           });
  }

  // A model may give the time an axis of one place, which the record axis then stands for.
  void DropTimesOwnAxes(ArraySpec& shown) const {
    for (std::size_t axis = shown.dims.size(); axis-- > 0;) {
      if (std::ranges::count(time_dims_, shown.dims[axis]) == 0) continue;
      shown.dims.erase(shown.dims.begin() + static_cast<std::ptrdiff_t>(axis));
      shown.shape.erase(shown.shape.begin() + static_cast<std::ptrdiff_t>(axis));
    }
  }

  // The archive has added a method last, in the name of its own axis.
  void MendCellMethods(ArraySpec& shown, bool is_no_field) const {
    std::string methods = TextAttribute(shown, "cell_methods");
    const std::string old_axis = fmt::format("{}: ", archive::kStepAxis);
    if (const std::size_t added = methods.rfind(old_axis);
        added != std::string::npos && (added == 0 || methods[added - 1] == ' ')) {
      methods = archive::WithCellMethod(boost::trim_copy(methods.substr(0, added)), axis_,
                                        methods.substr(added + old_axis.size()));
    }
    SetText(shown, "cell_methods",
            is_no_field ? archive::WithCellMethod(methods, axis_, "") : methods);
  }

  // A term of a formula, such as the surface pressure, may well be a field.
  [[nodiscard]] bool MayBeGrid(const ArraySpec& array) const {
    const auto makes_it_move = [&](const ArraySpec& other) {
      if (dataset::HasAsBounds(other, array.name)) return dataset::IsTime(other) || IsTerm(other);
      return false;
    };
    return !array.fixed && coordinates_.contains(array.name) && !dataset::IsTime(array) &&
           array.name != axis_ && !CountsSteps(array) && core::ArrayBytes(array) > 0 &&
           (IsBounds(array) || !IsTerm(array)) && std::ranges::none_of(all_.arrays, makes_it_move);
  }

  [[nodiscard]] bool IsTerm(const ArraySpec& array) const {
    return array.shape.size() > time_dims_.size() + 1 &&
           std::ranges::any_of(all_.arrays, [&](const ArraySpec& other) {
             return boost::contains(TextAttribute(other, "formula_terms") + " ",
                                    ": " + array.name + " ");
           });
  }

  // Before there were fixed arrays, every step had the grid, and CDO cannot read one that has a
  // time axis. The archive's first and last rows count too, so that short files have the form of
  // others.
  [[nodiscard]] Result<std::optional<std::uint64_t>> OnlyRowOf(const ArraySpec& array) const {
    std::optional<std::uint64_t> found;
    if (!MayBeGrid(array)) return found;
    Bytes first(core::ArrayBytes(array));
    Bytes values(first.size());
    Bytes absent(first.size());
    archive::FillWith(array.fill, absent);
    Rows rows = rows_;
    rows.insert(rows.end(), {0, source_.whole().rows() - 1});
    for (const std::uint64_t row : rows) {
      const Status read =
          source_.Read(array, {&row, 1}, geometry::Whole(array.shape), values.data());
      if (!read) return Fail(read.error());
      if (!array.fill.empty() && AreAlike(values, absent, false)) continue;
      if (!found) {
        found = row;
        first.swap(values);
      } else if (!AreAlike(first, values, are_reduced_ && array.dtype == DType::kFloat64)) {
        return std::nullopt;
      }
    }
    return found.value_or(rows.front());
  }

  const Source& source_;
  const Rows& rows_;
  const Declaration all_;
  const dataset::ArrayNames coordinates_;
  std::string axis_;
  std::vector<std::string> time_dims_;
  const bool are_reduced_;
};

}  // namespace

Result<Layout> Layout::Of(const Source& source, const dataset::Dataset& part, const Rows& rows,
                          bool is_dated) {
  const Planner planner(source, part, rows, is_dated);
  Layout layout{dataset::NetcdfName(planner.axis()), dataset::NetcdfAttributes(part.attributes())};
  std::erase_if(layout.attributes,
                [](const Attribute& each) { return each.name == "sluice_record_dim"; });
  for (const ArraySpec& array : planner.arrays()) {
    Result<Column> column = planner.ColumnOf(array);
    if (!column) return Fail(column.error());
    layout.columns.push_back(std::move(*column));
  }
  return layout;
}

}  // namespace sluice::convert
