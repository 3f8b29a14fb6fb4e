#include "layer/view.h"

#include <algorithm>

#include "dataset/constants.h"
#include "dataset/records.h"

namespace sluice::netcdf {

namespace {

// A row that cannot be read is left for the program to meet.
dataset::NetcdfLayout LayoutOfView(const dataset::Dataset& rows) {
  dataset::Constants constants;
  const auto only_row = [&](const ArraySpec& variable) {
    return constants.OnlyRowOf(rows, variable).value_or(std::nullopt);
  };
  return dataset::NetcdfLayout::Of(
             rows, {.rows = rows.rows(), .all_rows = rows.rows(), .only_row = only_row})
      .value();
}

}  // namespace

View::View(OpenedView opened)
    : reading_(std::move(opened.dataset)),
      receipt_(std::move(opened.receipt)),
      layout_(LayoutOfView(reading_.dataset())) {}

std::vector<ArraySpec> View::Variables() const {
  return dataset::Each(layout_.variables, [](const auto& each) { return each.form.shown(); });
}

std::uint64_t View::Records() const {
  const auto first = std::ranges::find_if(
      layout_.variables, [](const auto& each) { return !each.form.shown().fixed; });
  return first != layout_.variables.end() ? first->form.shown().shape.front() : dataset().rows();
}

Result<bool> View::Read(std::size_t id, Slab slab, Memory<std::byte> to) {
  const dataset::NetcdfVariable& shown = layout_.variables[id];
  const ArraySpec& variable = dataset().variables()[shown.number];
  const dataset::NetcdfForm& form = shown.form;
  const DType dtype = form.shown().dtype;
  std::vector<std::size_t> start;
  std::vector<std::size_t> count;
  std::vector<std::ptrdiff_t> stride;
  for (const std::optional<std::size_t> axis : shown.axes) {
    const std::size_t only = start.empty() ? shown.only_row : 0;
    start.push_back(axis ? slab.start[*axis] : only);
    count.push_back(axis ? slab.count[*axis] : 1);
    stride.push_back(axis ? static_cast<std::ptrdiff_t>(slab.Stride(*axis)) : 1);
  }
  const Slab own{start, count, stride};
  const std::size_t bytes = own.elements() * form.room_bytes();
  const bool is_direct = to.dtype == dtype && bytes == slab.elements() * SizeOf(dtype);
  if (!is_direct) scratch_.resize(std::max(scratch_.size(), bytes));
  const ByteSpan values(is_direct ? to.data : scratch_.data(), bytes);
  const Status got = reading_.Get(variable, own, values.data());
  if (!got) receipt_.NoteFailure();
  return got.map([&] {
    form.Translate(values);
    if (is_direct) return true;
    if (bytes > slab.elements() * SizeOf(dtype)) {  // One part of each complex number.
      for (std::size_t i = 0; i < slab.elements(); ++i) {
        std::memmove(&values[i * SizeOf(dtype)],
                     &values[(2 * i + slab.start.back()) * SizeOf(dtype)], SizeOf(dtype));
      }
    }
    return Convert({values.data(), dtype}, to, slab.elements());
  });
}

}  // namespace sluice::netcdf
