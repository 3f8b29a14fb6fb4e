// `ulimit -f`. Growing a file past it raises SIGXFSZ, which by default ends the program.
#pragma once

#include <sys/resource.h>

#include <cstdint>

namespace sluice::io {

[[nodiscard]] inline std::uint64_t LargestFileBytes() {
  rlimit limit{RLIM_INFINITY, RLIM_INFINITY};
  ::getrlimit(RLIMIT_FSIZE, &limit);
  return limit.rlim_cur;
}

}  // namespace sluice::io
