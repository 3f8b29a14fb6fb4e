// How fast a node's flash has lately been, within any limit that is set on it.
#pragma once

#include <cstdint>

namespace sluice {

struct FlashSpeed {
  std::uint64_t read_bytes_per_s = 0;
  std::uint64_t write_bytes_per_s = 0;  // With the sync, and the read that checks the write.
};

}  // namespace sluice
