#include "io/huge_pages.h"

#include <sys/mman.h>

#include <cerrno>

namespace sluice::io {

bool MakeHuge(ByteSpan memory) {
  constexpr int kCollapse = 25;  // MADV_COLLAPSE, from Linux 6.1, which glibc 2.36 lacks.
  return madvise(memory.data(), memory.size(), kCollapse) == 0 || errno != EAGAIN;
}

void FillWithHugePages(ByteSpan memory) {
  constexpr int kMostCollapses = 4;
  memory = memory.first(memory.size() / kHugePageBytes * kHugePageBytes);
  for (std::size_t at = 0; at < memory.size(); at += kHugePageBytes) PageIn(memory.subspan(at, 1));
  for (int tries = 0; tries < kMostCollapses; ++tries) {
    if (MakeHuge(memory)) return;
  }
}

void PageIn(ByteSpan memory) {
  constexpr int kPopulateRead = 22;  // MADV_POPULATE_READ, from Linux 5.14.
  madvise(memory.data(), memory.size(), kPopulateRead);
}

}  // namespace sluice::io
