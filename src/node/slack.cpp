#include "node/slack.h"

#include <link.h>
#include <malloc.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <span>

namespace sluice::node {
namespace {

constexpr Duration kLeastUnmappingGap = 1s;

// They stay in the page cache, so one that is needed again costs a minor fault.
int UnmapReadOnlyPages(dl_phdr_info* object, std::size_t /*size*/, void* /*data*/) {
  const auto page = static_cast<std::uintptr_t>(::getpagesize());
  for (const auto& segment : std::span(object->dlpi_phdr, object->dlpi_phnum)) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_W) != 0) continue;
    const std::uintptr_t start = object->dlpi_addr + segment.p_vaddr;
    const std::uintptr_t first = RoundUp(start, page);
    const std::uintptr_t end = (start + segment.p_filesz) / page * page;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    if (first < end) ::madvise(reinterpret_cast<void*>(first), end - first, MADV_DONTNEED);
  }
  return 0;
}

}  // namespace

std::uint64_t ResidentBytes(std::uint64_t allocated_in_arena) {
  std::uint64_t mapped_pages = 0;
  std::uint64_t resident_pages = 0;
  std::uint64_t pages_of_files = 0;
  std::ifstream("/proc/self/statm") >> mapped_pages >> resident_pages >> pages_of_files;
  const std::uint64_t page = ::getpagesize();
  return (resident_pages - pages_of_files) * page +
         std::max(pages_of_files * page, allocated_in_arena);
}

bool Slack::Lacks(std::uint64_t bytes) const {
  struct stat arena {};
  ::fstat(arena_descriptor_, &arena);
  return ResidentBytes(arena.st_blocks * S_BLKSIZE) + bytes > memory_;
}

Duration Slack::Keep(Instant now) {
  if (Lacks(kSlackBytes)) ::malloc_trim(0);
  // The code that only started the node goes early, so that it is no part of the peak.
  const std::uint64_t wanted = unmapped_at_ == Instant::min() ? 2 * kSlackBytes : kSlackBytes;
  if (now >= unmapped_at_ + kLeastUnmappingGap && Lacks(wanted)) {
    ::dl_iterate_phdr(UnmapReadOnlyPages, nullptr);
    unmapped_at_ = now;
  }
  return Lacks(2 * kSlackBytes) ? 50ms : 250ms;
}

}  // namespace sluice::node
