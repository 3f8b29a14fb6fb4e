// A dataset's variables in netCDF's terms. It needs nothing of netCDF itself.
#pragma once

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::dataset {

// netCDF's number for a type that NetcdfAttributes or NetcdfForm gives.
[[nodiscard]] int NetcdfTypeOf(DType dtype);
// The name itself, if netCDF allows it.
[[nodiscard]] std::string NetcdfName(std::string_view name);
// With names and types that netCDF allows.
[[nodiscard]] std::vector<Attribute> NetcdfAttributes(std::vector<Attribute> attributes);

// A 16-bit float becomes a float32, and a bool a byte. A complex number gains a last axis of two.
class NetcdfForm {
 public:
  // CF gives an axis's coordinate and its bounds no _FillValue, so `is_axis` leaves out one that
  // goes without saying.
  NetcdfForm(const ArraySpec& variable, bool is_axis);

  // Its units and its _FillValue are among its attributes.
  [[nodiscard]] const ArraySpec& shown() const { return shown_; }
  // The bytes that it shows for one of the variable's elements. They are never fewer.
  [[nodiscard]] std::size_t element_bytes() const;
  // `values` has room for what it shows, and starts with the variable's elements.
  void Translate(ByteSpan values) const;

 private:
  void MarkAsTheModelDoes(const ArraySpec& variable);

  DType read_as_;
  ArraySpec shown_;
  std::vector<Bytes> replaced_;  // These elements become `mark_`.
  Bytes mark_;
};

}  // namespace sluice::dataset
