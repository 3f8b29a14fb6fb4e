// PnetCDF checks each call, and then hands it to the file's driver. A diverted file gets a driver
// that takes the records, and leaves all else to the real one, which works on the skeleton.
#pragma once

#include "format/opening.h"

namespace sluice::netcdf {

namespace pnetcdf {
inline constexpr int kInvalidCreateMode = -228;  // NC_EINVAL_CMODE
}

// Creates or opens the file through the program's PnetCDF, and gives that one's status.
[[nodiscard]] int DivertPnetcdf(Opening opening);

// For a process that is ending.
void AbandonPnetcdfFiles();

}  // namespace sluice::netcdf
