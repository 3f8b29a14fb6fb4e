// The few calls of netCDF, and of the HDF5 and zlib under it, that a conversion makes.
//
// They are loaded when first needed, so that Sluice builds and runs without them, and uses
// whichever a site has. Their types have been the same since HDF5 1.10.
#pragma once

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::convert {

struct Libraries {
  using Id = std::int64_t;
  using Length = std::uint64_t;

  // It lasts as long as the process.
  [[nodiscard]] static Result<const Libraries*> Load();

  // NOLINTBEGIN(readability-identifier-naming, google-runtime-int): they have their own names.
  const char* (*nc_strerror)(int) = nullptr;
  int (*nc_create)(const char*, int, int*) = nullptr;
  int (*nc_open)(const char*, int, int*) = nullptr;
  int (*nc_close)(int) = nullptr;
  int (*nc_def_dim)(int, const char*, std::size_t, int*) = nullptr;
  int (*nc_def_var)(int, const char*, int, int, const int*, int*) = nullptr;
  int (*nc_def_var_chunking)(int, int, int, const std::size_t*) = nullptr;
  int (*nc_def_var_deflate)(int, int, int, int, int) = nullptr;
  int (*nc_inq_varname)(int, int, char*) = nullptr;
  int (*nc_inq_attlen)(int, int, const char*, std::size_t*) = nullptr;
  int (*nc_get_att_text)(int, int, const char*, char*) = nullptr;
  int (*nc_put_att)(int, int, const char*, int, std::size_t, const void*) = nullptr;
  int (*nc_put_var)(int, int, const void*) = nullptr;

  int (*H5dont_atexit)() = nullptr;
  int (*H5Eset_auto2)(Id, void*, void*) = nullptr;
  Id (*H5Fopen)(const char*, unsigned, Id) = nullptr;
  int (*H5Fclose)(Id) = nullptr;
  Id (*H5Dopen2)(Id, const char*, Id) = nullptr;
  int (*H5Dclose)(Id) = nullptr;
  int (*H5Dset_extent)(Id, const Length*) = nullptr;
  int (*H5Dwrite_chunk)(Id, Id, std::uint32_t, const Length*, std::size_t, const void*) = nullptr;

  int (*compress2)(void*, unsigned long*, const void*, unsigned long, int) = nullptr;
  // NOLINTEND(readability-identifier-naming, google-runtime-int)
};

}  // namespace sluice::convert
