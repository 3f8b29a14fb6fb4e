// The real library answers for a view's definitions too, from a file that it keeps in memory.
#pragma once

#include "format/real_file.h"
#include "layer/view.h"

namespace sluice::netcdf {

// Gives netCDF's status. If it succeeds, `id` is that of an open file with no values.
[[nodiscard]] int CreateSkeleton(const Library& library, const View& view, int& id);

}  // namespace sluice::netcdf
