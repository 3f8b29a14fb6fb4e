// A program's files are often closed while a crash ends it, which looks like any other close.
#pragma once

#include <cstdint>

namespace sluice::netcdf {

enum class Trouble : std::uint8_t {
  kNone,
  // It handles a signal, a C++ exception that it has caught, or the end of Python.
  kHandling,
  // It is in `exit`, or has an exception of C++ or Python under way. Also if Python has printed one
  // that nobody caught, or is tearing its objects down.
  kUnwinding,
};

// It takes Python's lock, so the caller must hold no other.
[[nodiscard]] Trouble TroubleOfThread();
[[nodiscard]] inline bool ThreadMayBeFailing() { return TroubleOfThread() != Trouble::kNone; }

}  // namespace sluice::netcdf
