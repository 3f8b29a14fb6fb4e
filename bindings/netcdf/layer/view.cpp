#include "layer/view.h"

#include "dataset/records.h"
#include "dataset/roles.h"
#include "layer/layout.h"

namespace sluice::netcdf {

View::View(OpenedView opened)
    : reading_(std::move(opened.dataset)), receipt_(std::move(opened.receipt)) {
  const std::vector<ArraySpec>& all = reading_.dataset().variables();
  for (const ArraySpec& variable : all) {
    // Beside a time, CDO would take the steps' numbers for a field.
    if (&variable == all.data() && variable.name != reading_.dataset().axis()) continue;
    const bool is_axis = dataset::IsNamedAfterItsAxis(variable) ||
                         std::ranges::any_of(all, [&](const ArraySpec& owner) {
                           return dataset::HasAsBounds(owner, variable.name);
                         });
    shown_.push_back({&variable, {variable, is_axis}});
  }
}

std::vector<ArraySpec> View::Variables() const {
  return dataset::Each(shown_, [](const Shown& each) { return each.form.shown(); });
}

std::vector<Attribute> View::Attributes() const {
  std::vector<Attribute> all = dataset::NetcdfAttributes(dataset().attributes());
  std::erase_if(all, [](const Attribute& each) { return each.name == kRecordDimension; });
  return all;
}

Result<bool> View::Read(std::size_t id, Slab slab, Memory<std::byte> to) {
  const ArraySpec& variable = *shown_[id].variable;
  const dataset::NetcdfForm& form = shown_[id].form;
  const DType dtype = form.shown().dtype;
  const std::size_t axes = variable.shape.size();
  const Slab own{slab.start.first(axes), slab.count.first(axes),
                 slab.stride.first(std::min(axes, slab.stride.size()))};
  const std::size_t bytes = own.elements() * form.element_bytes();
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
                     &values[(2 * i + slab.start[axes]) * SizeOf(dtype)], SizeOf(dtype));
      }
    }
    return Convert({values.data(), dtype}, to, slab.elements());
  });
}

}  // namespace sluice::netcdf
