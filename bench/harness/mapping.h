// Zeroed anonymous memory.
#pragma once

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <memory>

#include "base/text.h"

namespace sluice::bench {

struct Unmap {
  std::size_t bytes = 0;
  void operator()(std::byte* data) const { munmap(data, bytes); }
};
using Mapping = std::unique_ptr<std::byte, Unmap>;

// `sharing` is MAP_PRIVATE, or MAP_SHARED for memory that forked processes have in common.
[[nodiscard]] inline Result<Mapping> MapMemory(std::size_t bytes, int sharing) {
  bytes = std::max<std::size_t>(bytes, 1);
  void* data = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, sharing | MAP_ANONYMOUS, -1, 0);
  if (data == MAP_FAILED) {
    return Fail(Code::kSystem, "cannot allocate {}: {}", FormatSize(bytes), std::strerror(errno));
  }
  return Mapping(static_cast<std::byte*>(data), Unmap{bytes});
}

}  // namespace sluice::bench
