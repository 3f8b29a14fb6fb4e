// How preload.c hands a call to the layer.
#pragma once

// NOLINTBEGIN(modernize-*, readability-identifier-naming, performance-enum-size): it is C
#include <stdbool.h>
#include <stdint.h>

// The last is no call of netCDF: a program takes a view's bytes for those of a real file.
enum sluice_netcdf_route {
  kSluiceNetcdfAlone,
  kSluiceNetcdfParallel,
  kSluiceNetcdfPnetcdf,
  kSluiceNetcdfCopy,
};

// A view's file ends with this, further on than any program reads to learn a file's format.
#define SLUICE_VIEW_END "\n\001SLV no values\001\n"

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
// For a process that ends with 0 by `_exit`, and so runs no handlers.
typedef void sluice_netcdf_leaving(void);
// Sends the records that dead programs were holding. Gives false, and says why, if one fails.
typedef bool sluice_netcdf_delivery(bool command_has_succeeded);
// NOLINTEND(modernize-*, readability-identifier-naming, performance-enum-size)
