// What a file makes of an archive's variables, so that CDO and CF find a time axis and a grid.
#pragma once

#include "convert/source.h"
#include "dataset/netcdf_form.h"

namespace sluice::convert {

struct Scaling {
  double factor = 1;
  double offset = 0;
};

struct Column {
  ArraySpec array;  // As the source has it.
  dataset::NetcdfForm form;
  // It says where the fields are, and is the same in all rows. So the file has just this one.
  std::optional<std::uint64_t> only_row{};
  bool is_narrowed = false;          // From int64, which CF before 1.9 does not know, to int32.
  std::optional<Scaling> scaling{};  // Its float64s are unpacked by this.
};

struct Layout {
  // `part` is the dataset from the first of the rows to the last.
  [[nodiscard]] static Result<Layout> Of(const Source& source, const dataset::Dataset& part,
                                         const Rows& rows, bool is_dated);

  std::string axis;
  std::vector<Attribute> attributes{};
  std::vector<Column> columns{};
};

}  // namespace sluice::convert
