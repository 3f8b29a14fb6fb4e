#include "harness/bell.h"

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

namespace sluice::bench {
namespace {

// One thread takes milliseconds to wake hundreds of others, so it wakes a few, who each do the
// same.
void WakeSome(std::atomic<std::uint32_t>& room) {
  constexpr int kFanOut = 4;
  syscall(SYS_futex, &room, FUTEX_WAKE, kFanOut, nullptr, nullptr, 0);
}

}  // namespace

void Bell::Wait(std::uint32_t rings, std::optional<Duration> limit) {
  Word& room = RoomFor(rings);
  const std::uint32_t calls = room;
  if (rings_ != rings) return;
  const Duration length = limit.value_or(0s);
  const timespec timeout{.tv_sec = length / 1s, .tv_nsec = length % 1s / 1ns};
  const bool woken =
      syscall(SYS_futex, &room, FUTEX_WAIT, calls, limit ? &timeout : nullptr, nullptr, 0) == 0;
  if (woken && rings_ != rings) WakeSome(room);
}

void Bell::Ring() {
  Word& room = RoomFor(rings_++);
  ++room;
  WakeSome(room);
}

}  // namespace sluice::bench
