// A dataset as one netCDF file, for the layer's views and for `sluice convert`. It has the model's
// own names and axes, and a time and a grid that CDO finds. See journal/the-models-own-file.md.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "dataset/dataset.h"
#include "dataset/netcdf_form.h"

namespace sluice::dataset {

struct NetcdfVariable {
  std::size_t number = 0;  // Among the dataset's.
  NetcdfForm form;
  // For each of that one's axes, its place among this one's. Those that this lacks have one place,
  // but for the rows' axis, so the elements are in the same order.
  std::vector<std::optional<std::size_t>> axes{};
  std::uint64_t only_row = 0;  // If it lacks the rows' axis. As `Choices::only_row` gave it.
};

struct NetcdfLayout {
  struct Choices {
    std::uint64_t rows = 0;      // In the file.
    std::uint64_t all_rows = 0;  // In all the files that are to be read together.
    bool is_dated = true;        // Otherwise the file's rows lack the time that others have.
    // It is to be kept and handed on. So it has the steps' numbers, and all that CF asks for.
    bool is_lasting = false;
    // As Constants::OnlyRowOf, over all those rows.
    std::function<Result<std::optional<std::uint64_t>>(const ArraySpec& variable)> only_row{};
  };

  [[nodiscard]] static Result<NetcdfLayout> Of(const Dataset& dataset, const Choices& choices);

  std::string axis;  // The unlimited one. Empty if there is none.
  std::vector<Attribute> attributes{};
  std::vector<NetcdfVariable> variables{};
};

}  // namespace sluice::dataset
