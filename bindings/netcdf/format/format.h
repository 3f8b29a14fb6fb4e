// The user-defined format, through which netCDF hands over every call about a diverted file.
#pragma once

#include <mutex>

#include "layer/place.h"

namespace sluice::netcdf {

// Calls take turns, as they must for netCDF itself. The library may call back on the same thread.
[[nodiscard]] std::recursive_mutex& Turn();

// Creates or opens the file through that library, and gives netCDF's status.
[[nodiscard]] int Divert(void* library, Place place, int mode, int* id);

// For a process that is ending.
void AbandonOpenFiles();

// Says why, and gives netCDF's status for that.
[[nodiscard]] int Failed(const std::string& path, const Error& error);

}  // namespace sluice::netcdf
