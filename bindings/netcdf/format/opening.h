// What netCDF's and PnetCDF's sides of the layer have in common.
#pragma once

#include <mutex>

#include "entry.h"
#include "layer/place.h"

namespace sluice::netcdf {

// A call that creates or opens a file which is for Sluice.
struct Opening {
  const sluice_netcdf_call& call;
  int mode;
  Place place;
  std::unique_ptr<Team> team;  // If several ranks share it.
};

// Calls take turns, as they must for netCDF itself. The library may call back on the same thread.
[[nodiscard]] std::recursive_mutex& Turn();

// Says why, and gives netCDF's status for that.
[[nodiscard]] int Failed(const std::string& path, const Error& error);
// The same for an opening that fails before it has a File.
[[nodiscard]] int Failed(const Place& place, const Error& error);
// For a call on an open file. It also fails the launch, since a program may ignore it.
[[nodiscard]] int Refused(const Place& place, const Error& error);

}  // namespace sluice::netcdf
