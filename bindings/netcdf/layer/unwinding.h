// A program's files are often closed while a crash ends it, which looks like any other close.
#pragma once

namespace sluice::netcdf {

// Whether this thread is in `exit` or in a signal's handler, or has an exception of C++ or Python
// under way. Also if Python has printed one that nobody caught, or is shutting down. It takes
// Python's lock, so the caller must hold no other.
[[nodiscard]] bool ThreadMayBeFailing();
[[nodiscard]] bool IsInSignalHandler();

}  // namespace sluice::netcdf
