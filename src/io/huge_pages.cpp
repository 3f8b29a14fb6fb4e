#include "io/huge_pages.h"

#include <sys/mman.h>

namespace sluice::io {

void MakeHuge(ByteSpan memory) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1, which glibc 2.36 lacks.
  madvise(memory.data(), memory.size(), kCollapse);
}

void MakeHugeOnFirstLap(ByteSpan ring, std::uint64_t start, std::uint64_t bytes) {
  if (start >= ring.size()) return;
  const auto base = reinterpret_cast<std::uintptr_t>(ring.data());
  for (std::uint64_t at = RoundUp(base + start, kHugePageBytes) - base;
       at - start < bytes && at + kHugePageBytes <= ring.size(); at += kHugePageBytes) {
    *static_cast<volatile std::byte*>(&ring[at]) = {};
    MakeHuge(ring.subspan(at, kHugePageBytes));
  }
}

}  // namespace sluice::io
