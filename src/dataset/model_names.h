// The names that a model gave its arrays and axes. A dataset changes some, since xarray lets only a
// coordinate have an axis's name, and since `step` is Sluice's. netCDF can hold the model's own.
#pragma once

#include <string>
#include <vector>

#include "dataset/dataset.h"

namespace sluice::dataset {

// The dataset's variables, without the record axis. Those that Sluice has added give way.
[[nodiscard]] std::vector<ArraySpec> WithModelsNames(const Dataset& dataset);

}  // namespace sluice::dataset
