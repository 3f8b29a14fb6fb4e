#include "io/shared_segment.h"

#include <sys/mman.h>
#include <sys/shm.h>

#include <array>
#include <cstring>

#include "io/file_size_limit.h"
#include "io/huge_pages.h"

namespace sluice::io {
namespace {

struct Entry {
  std::int64_t id = 0;
  std::uint64_t mark = 0;  // Also at the segment's end.
};
// A list grows only when processes race, or all of its users were killed.
using List = std::array<Entry, 1024>;

// A huge page is mapped as one only at an aligned address. Another thread may take the one found.
void* AttachAligned(int id, std::size_t bytes) {
  const std::size_t room = bytes + kHugePageBytes;
  void* const hole = mmap(nullptr, room, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (hole == MAP_FAILED) return shmat(id, nullptr, 0);
  munmap(hole, room);
  const auto address = reinterpret_cast<std::uintptr_t>(hole);
  void* const at =
      shmat(id, static_cast<std::byte*>(hole) + (RoundUp(address, kHugePageBytes) - address), 0);
  return at != MAP_FAILED ? at : shmat(id, nullptr, 0);
}

// Null unless it is this user's, and has that size.
SharedSegment Attach(int id, std::size_t bytes) {
  const auto is_ours = [&] {
    shmid_ds info{};
    return shmctl(id, IPC_STAT, &info) == 0 && info.shm_perm.cuid == geteuid() &&
           info.shm_segsz == bytes;
  };
  if (!is_ours()) return nullptr;
  void* const at = AttachAligned(id, bytes);
  if (at == MAP_FAILED) return nullptr;
  // Its number stands for this very segment only once it is attached.
  if (is_ours()) return {static_cast<std::byte*>(at), {bytes}};
  shmdt(at);
  return nullptr;
}

SharedSegment AttachFirst(const Descriptor& list, std::size_t bytes) {
  List entries{};
  const ssize_t length = pread(list.get(), entries.data(), sizeof entries, 0);
  for (const Entry& entry : std::span(entries).first(std::max(length, 0L) / sizeof(Entry))) {
    SharedSegment segment = Attach(static_cast<int>(entry.id), bytes + sizeof entry.mark);
    if (segment && std::memcmp(segment.get() + bytes, &entry.mark, sizeof entry.mark) == 0) {
      return segment;
    }
  }
  return nullptr;
}

}  // namespace

// ThreadSanitizer does not see shmdt, and would take the next segment at that address for this one.
// It forgets only whole pages.
void DetachSegment::operator()(std::byte* memory) const {
  const auto page = static_cast<std::size_t>(getpagesize());
  munmap(memory, (bytes + page - 1) / page * page);
}

SharedSegment ShareSegment(const Descriptor& list, std::size_t bytes, std::uint64_t mark) {
  if (SharedSegment listed = AttachFirst(list, bytes)) return listed;
  const auto end = static_cast<std::uint64_t>(lseek(list.get(), 0, SEEK_END));
  if (end >= sizeof(List) || LargestFileBytes() < 2 * sizeof(List)) return nullptr;

  const int id = shmget(IPC_PRIVATE, bytes + sizeof mark, 0600);
  if (id < 0) return nullptr;
  const SharedSegment own = Attach(id, bytes + sizeof mark);
  shmctl(id, IPC_RMID, nullptr);  // Linux lets others attach it all the same.
  if (!own) return nullptr;
  std::memcpy(own.get() + bytes, &mark, sizeof mark);
  const Entry entry{id, mark};
  std::ignore = write(list.get(), &entry, sizeof entry);
  return AttachFirst(list, bytes);  // Of those that race, all take the one that was listed first.
}

}  // namespace sluice::io
