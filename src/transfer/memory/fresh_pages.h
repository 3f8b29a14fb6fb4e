#pragma once

#include <sys/mman.h>

#include <memory>

#include "base/basics.h"

namespace sluice::transfer {

// Huge pages are quicker to touch, but the last one may be nearly all waste.
inline constexpr std::uint64_t kLeastHugeBytes = 16 * kMiB;

// Not from the heap, which might keep it afterwards. Null if there is no such memory.
[[nodiscard]] inline std::shared_ptr<std::byte> MapFreshPages(std::uint64_t bytes) {
  void* const pages = ::mmap(nullptr, bytes, PROT_READ | PROT_WRITE,
                             MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (pages == MAP_FAILED) return nullptr;
  if (bytes >= kLeastHugeBytes) ::madvise(pages, bytes, MADV_HUGEPAGE);
  return {static_cast<std::byte*>(pages), [bytes](std::byte* first) { ::munmap(first, bytes); }};
}

}  // namespace sluice::transfer
