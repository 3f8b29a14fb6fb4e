#include "convert/libraries.h"

#include <dlfcn.h>

#include <cstdlib>

#include "base/text.h"

namespace sluice::convert {
namespace {

Result<void*> OpenNetcdf() {
  std::vector<std::string> names{"libnetcdf.so", "libnetcdf.so.22", "libnetcdf.so.19",
                                 "libnetcdf.so.18", "libnetcdf.so.15"};
  const char* const chosen = std::getenv("SLUICE_LIBNETCDF");  // NOLINT(concurrency-mt-unsafe)
  if (chosen != nullptr && *chosen != '\0') names = {chosen};
  std::string cause;
  for (const std::string& name : names) {
    if (void* const library = ::dlopen(name.c_str(), RTLD_NOW | RTLD_LOCAL)) return library;
    if (cause.empty()) cause = ::dlerror();  // NOLINT(concurrency-mt-unsafe)
  }
  return Fail(Code::kSystem,
              "converting needs netCDF's C library: install it, load its module, or set "
              "$SLUICE_LIBNETCDF to its path ({})",
              Escaped(cause));
}

Result<Libraries> Bind(void* netcdf) {
  Libraries all;
  const char* lacking = nullptr;
  const auto bind = [&]<class Call>(Call& call, const char* name) {
    call = reinterpret_cast<Call>(::dlsym(netcdf, name));  // NOLINT(*-cast)
    if (call == nullptr) lacking = name;
  };
#define SLUICE_BIND(name) bind(all.name, #name)  // NOLINT(cppcoreguidelines-macro-usage)
  SLUICE_BIND(nc_strerror);
  SLUICE_BIND(nc_create);
  SLUICE_BIND(nc_open);
  SLUICE_BIND(nc_close);
  SLUICE_BIND(nc_def_dim);
  SLUICE_BIND(nc_def_var);
  SLUICE_BIND(nc_def_var_chunking);
  SLUICE_BIND(nc_def_var_deflate);
  SLUICE_BIND(nc_inq_varname);
  SLUICE_BIND(nc_inq_attlen);
  SLUICE_BIND(nc_get_att_text);
  SLUICE_BIND(nc_put_att);
  SLUICE_BIND(nc_put_var);
  SLUICE_BIND(H5dont_atexit);
  SLUICE_BIND(H5Eset_auto2);
  SLUICE_BIND(H5Fopen);
  SLUICE_BIND(H5Fclose);
  SLUICE_BIND(H5Dopen2);
  SLUICE_BIND(H5Dclose);
  SLUICE_BIND(H5Dset_extent);
  SLUICE_BIND(H5Dwrite_chunk);
  SLUICE_BIND(compress2);
#undef SLUICE_BIND
  if (lacking != nullptr) {
    return Fail(Code::kSystem,
                "this netCDF library lacks {}: set $SLUICE_LIBNETCDF to one that was built with a "
                "shared HDF5 of 1.10.3 or later",
                lacking);
  }
  // After a full disk, HDF5 would crash on a file that it had failed to close.
  all.H5dont_atexit();
  return all;
}

}  // namespace

Result<const Libraries*> Libraries::Load() {
  static const Result<Libraries> kLoaded = OpenNetcdf().and_then(Bind);
  return kLoaded.map([](const Libraries& loaded) { return &loaded; });
}

}  // namespace sluice::convert
