// How preload.c hands a call to the layer.
#pragma once

// NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size): it is C
#include <stdbool.h>
#include <stdint.h>

enum sluice_netcdf_route { kSluiceNetcdfAlone, kSluiceNetcdfParallel, kSluiceNetcdfPnetcdf };

struct sluice_netcdf_call {
  enum sluice_netcdf_route route;
  bool creates;
  const char* path;
  int mode;
  int* id;
  uintptr_t ranks;  // MPI's communicator and info, unless it is alone.
  uintptr_t hints;
  void* function;  // The one that the program meant to call,
  void* library;   // and its library, from dlopen.
};

enum { kSluiceNetcdfNotOurs = -1000000 };

// Gives netCDF's status, or kSluiceNetcdfNotOurs.
typedef int sluice_netcdf_entry(const struct sluice_netcdf_call* call);
// NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size)
