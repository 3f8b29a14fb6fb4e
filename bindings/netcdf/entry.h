// How preload.c hands a call to the layer.
#pragma once

// NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size): it is C
enum sluice_netcdf_verb {
  kSluiceNetcdfCreate,
  kSluiceNetcdfOpen,
  kSluiceNetcdfCreateTogether,  // By the ranks of a communicator.
  kSluiceNetcdfOpenTogether,
};

struct sluice_netcdf_call {
  enum sluice_netcdf_verb verb;
  const char* path;
  int mode;
  int* id;
  void* library;  // From dlopen: the one that the program meant to call.
};

enum { kSluiceNetcdfNotOurs = -1000000 };

// Gives netCDF's status, or kSluiceNetcdfNotOurs.
typedef int sluice_netcdf_entry(const struct sluice_netcdf_call* call);
// NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size)
