// What the two files of libsluice_netcdf.so share.
#pragma once

#include <stdbool.h>

// Tells the layer that this open file, which ends as a view does, is being copied. Gives whether it
// is a view.
__attribute__((visibility("hidden"))) bool TellOfCopy(int file);
