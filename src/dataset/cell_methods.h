// CF's `cell_methods`, in which an axis may be named only once.
#pragma once

#include <string>

namespace sluice::dataset {

// After `method`, such as "mean", has been applied along the axis. With none, after the axis has
// gone.
[[nodiscard]] std::string WithCellMethod(const std::string& methods, const std::string& axis,
                                         std::string_view method);

}  // namespace sluice::dataset
