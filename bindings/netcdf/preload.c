// libsluice_netcdf.so: stands before the calls that create or open a file. It comes into every
// process of a launch, so it needs only the C library, and loads the layer when it is first called.
//
// It is not linked to netCDF. One build then serves every release, and one that Python has loaded
// for a module alone.
#define _GNU_SOURCE
#include "preload.h"

#include <dlfcn.h>
#include <link.h>
#include <pthread.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "entry.h"

enum { kSystemFailure = -68 };  // NC_EIO

static sluice_netcdf_entry* enter;
static sluice_netcdf_leaving* leave;
static void (*real_exit)(int);
// While the layer runs, what it calls goes straight to that library, and so do the library's own
// calls.
static _Thread_local void* busy_with;

static void LoadLayer(void) {
  Dl_info self;
  char path[4096];
  if (dladdr((const void*)&enter, &self) == 0) return;
  const char* const slash = strrchr(self.dli_fname, '/');
  const int folder = slash != NULL ? (int)(slash + 1 - self.dli_fname) : 0;
  snprintf(path, sizeof path, "%.*ssluice/netcdf_layer.so", folder, self.dli_fname);
  void* const layer = dlopen(path, RTLD_NOW | RTLD_LOCAL);
  if (layer != NULL) enter = (sluice_netcdf_entry*)dlsym(layer, "sluice_netcdf_enter");
  if (enter != NULL) leave = (sluice_netcdf_leaving*)dlsym(layer, "sluice_netcdf_leave");
  if (enter == NULL) fprintf(stderr, "sluice: %s\n", dlerror());
}

static void* LibraryAt(const void* address) {
  Dl_info found;
  return dladdr(address, &found) != 0 ? dlopen(found.dli_fname, RTLD_LAZY | RTLD_NOLOAD) : NULL;
}

static void* OtherThanOurs(void* library, const char* name) {
  void* const function = library != NULL ? dlsym(library, name) : NULL;
  Dl_info found;
  Dl_info self;
  const int is_other = function != NULL && dladdr(function, &found) != 0 &&
                       dladdr((const void*)&enter, &self) != 0 && found.dli_fbase != self.dli_fbase;
  return is_other ? function : NULL;
}

// The function that the caller would have reached without this library.
static void* Real(const char* name, const void* caller) {
  void* function = OtherThanOurs(busy_with, name);
  if (function == NULL) function = dlsym(RTLD_NEXT, name);
  if (function == NULL) function = OtherThanOurs(LibraryAt(caller), name);
  // A foreign-function library, or a tail call, hides the caller.
  for (struct link_map* each = _r_debug.r_map; function == NULL && each; each = each->l_next) {
    function = OtherThanOurs(dlopen(each->l_name, RTLD_LAZY | RTLD_NOLOAD), name);
  }
  return function;
}

// Gives the layer's answer, or kSluiceNetcdfNotOurs.
static int Offer(void* real, struct sluice_netcdf_call call) {
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  if (real == NULL) return kSystemFailure;
  if (busy_with != NULL || call.path == NULL) return kSluiceNetcdfNotOurs;
  pthread_once(&once, LoadLayer);
  if (enter == NULL) return kSystemFailure;
  call.function = real;
  call.library = busy_with = LibraryAt(real);
  const int status = enter(&call);
  busy_with = NULL;
  return status;
}

bool TellOfCopy(int file) {
  char path[32];
  snprintf(path, sizeof path, "/proc/self/fd/%d", file);
  const struct sluice_netcdf_call call = {.route = kSluiceNetcdfCopy, .path = path};
  return Offer((void*)&snprintf, call) != kSluiceNetcdfNotOurs;
}

// A signal's handler or a child of vfork could not look it up.
__attribute__((constructor)) static void FindExit(void) {
  real_exit = (void (*)(int))dlsym(RTLD_NEXT, "_exit");
}

// The children of Python's multiprocessing end so.
// NOLINTNEXTLINE(*-reserved-identifier, cert-dcl*)
__attribute__((visibility("default"))) void _exit(int status) {
  if (status == 0 && leave != NULL) leave();
  if (real_exit != NULL) real_exit(status);
  for (;;) syscall(SYS_exit_group, status);
}

// NOLINTNEXTLINE(*-reserved-identifier, cert-dcl*)
__attribute__((visibility("default"))) void _Exit(int status) { _exit(status); }

// clang-format off
#define STAND_BEFORE(name, route, creates, ranks, hints, parameters, arguments)                    \
  __attribute__((visibility("default"))) int name parameters {                                     \
    __typeof__(&(name)) real = Real(#name, __builtin_return_address(0));                           \
    const int status = Offer(real, (struct sluice_netcdf_call){                                    \
        kSluiceNetcdf##route, creates, path, mode, id, ranks, hints, NULL, NULL});                 \
    return status != kSluiceNetcdfNotOurs ? status : real arguments;                               \
  }

STAND_BEFORE(nc_create, Alone, true, 0, 0, (const char* path, int mode, int* id), (path, mode, id))
STAND_BEFORE(nc_open, Alone, false, 0, 0, (const char* path, int mode, int* id), (path, mode, id))
STAND_BEFORE(nc__create, Alone, true, 0, 0,
             (const char* path, int mode, size_t size, size_t* hint, int* id),
             (path, mode, size, hint, id))
STAND_BEFORE(nc__open, Alone, false, 0, 0,
             (const char* path, int mode, size_t* hint, int* id), (path, mode, hint, id))
STAND_BEFORE(nc__create_mp, Alone, true, 0, 0,
             (const char* path, int mode, size_t size, int base, size_t* hint, int* id),
             (path, mode, size, base, hint, id))
STAND_BEFORE(nc__open_mp, Alone, false, 0, 0,
             (const char* path, int mode, int base, size_t* hint, int* id),
             (path, mode, base, hint, id))
// MPI's handles are integers or pointers, and both are passed in the same way.
STAND_BEFORE(nc_create_par, Parallel, true, ranks, hints,
             (const char* path, int mode, uintptr_t ranks, uintptr_t hints, int* id),
             (path, mode, ranks, hints, id))
STAND_BEFORE(nc_open_par, Parallel, false, ranks, hints,
             (const char* path, int mode, uintptr_t ranks, uintptr_t hints, int* id),
             (path, mode, ranks, hints, id))
STAND_BEFORE(ncmpi_create, Pnetcdf, true, ranks, hints,
             (uintptr_t ranks, const char* path, int mode, uintptr_t hints, int* id),
             (ranks, path, mode, hints, id))
STAND_BEFORE(ncmpi_open, Pnetcdf, false, ranks, hints,
             (uintptr_t ranks, const char* path, int mode, uintptr_t hints, int* id),
             (ranks, path, mode, hints, id))
// clang-format on
