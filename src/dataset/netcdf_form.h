// A dataset's variables in netCDF's terms. It needs nothing of netCDF itself.
#pragma once

#include <optional>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::dataset {

inline constexpr double kDefaultFillOfFloats = 9.9692099683868690e+36;
// What netCDF gives for an element that was never written. Empty unless the type is an integer.
[[nodiscard]] Bytes DefaultFillOfIntegers(DType dtype);

// netCDF's number for a type that NetcdfAttributes or NetcdfForm gives.
[[nodiscard]] int NetcdfTypeOf(DType dtype);
// The name itself, if netCDF allows it.
[[nodiscard]] std::string NetcdfName(std::string_view name);
// With names and types that netCDF allows.
[[nodiscard]] std::vector<Attribute> NetcdfAttributes(std::vector<Attribute> attributes);

// A 16-bit float becomes a float32, and a bool a byte. A complex number gains a last axis of two.
class NetcdfForm {
 public:
  struct Changes {
    // CF gives an axis's coordinate and its bounds no _FillValue, so this leaves out one that goes
    // without saying.
    bool is_axis = false;
    std::optional<double> mark_for_nan{};  // If its floats have no other.
    bool narrows = false;                  // From int64 to int32.
    bool unpacks = false;                  // Its float64s, by their scale and offset.
  };

  NetcdfForm(const ArraySpec& variable, const Changes& changes);
  // For a variable of a netCDF file, which needs no change.
  [[nodiscard]] static NetcdfForm AsItIs(ArraySpec variable);

  // Its units and its _FillValue are among its attributes.
  [[nodiscard]] const ArraySpec& shown() const { return shown_; }
  // The bytes that it shows for one of the variable's elements.
  [[nodiscard]] std::size_t element_bytes() const;
  // Those, or the element's own if they are more.
  [[nodiscard]] std::size_t room_bytes() const;
  // `values` has that room for each element. It starts with those, and then with what is shown.
  void Translate(ByteSpan values) const;

 private:
  explicit NetcdfForm(ArraySpec variable);

  void MarkAsTheModelDoes(const ArraySpec& variable);
  void SetAttribute(Attribute attribute);

  DType read_as_;
  ArraySpec shown_;
  std::vector<Bytes> replaced_;  // These elements become `mark_`.
  Bytes mark_;
  bool marks_nan_ = false;  // NaN becomes the fill value that is shown.
  double factor_ = 1;
  double offset_ = 0;
};

}  // namespace sluice::dataset
