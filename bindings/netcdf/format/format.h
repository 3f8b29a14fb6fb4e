// The user-defined format, through which netCDF hands over every call about a diverted file.
#pragma once

#include "format/opening.h"

namespace sluice::netcdf {

// Creates or opens the file through the program's netCDF, and gives that one's status.
[[nodiscard]] int DivertNetcdf(Opening opening);

// For a process that is ending.
void AbandonNetcdfFiles();

}  // namespace sluice::netcdf
