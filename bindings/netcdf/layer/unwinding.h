// Python closes a program's files while an exception ends it, which looks like any other close.
#pragma once

namespace sluice::netcdf {

// Whether this process has a Python that is handling an exception on this thread, has printed one
// that nobody caught, or is shutting down. It takes Python's lock, so the caller must hold no
// other.
[[nodiscard]] bool PythonMayBeFailing();

}  // namespace sluice::netcdf
