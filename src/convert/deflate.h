// A chunk as HDF5's shuffle and deflate filters would leave it.
#pragma once

#include "convert/libraries.h"

namespace sluice::convert {

// `scratch` must be three times as large as the values, and 1 KiB more. The result lies there,
// but level 0 gives the values themselves.
[[nodiscard]] ByteView Deflate(const Libraries& libraries, ByteView values, std::size_t element,
                               int level, ByteSpan scratch);

}  // namespace sluice::convert
