// Threads that a library starts inside somebody else's program.
#pragma once

#include <pthread.h>

#include <functional>
#include <optional>
#include <utility>

#include "base/basics.h"

namespace sluice::io {

// Unlike std::thread's, its stack does not follow `ulimit -s`, which models set to gigabytes.
// Destroying it waits for its end.
class Thread {
 public:
  Thread() = default;
  Thread(Thread&& other) noexcept : id_(std::exchange(other.id_, std::nullopt)) {}
  Thread& operator=(Thread other) noexcept {
    std::swap(id_, other.id_);
    return *this;
  }
  ~Thread() { Join(); }

  // It has every signal blocked, so the program's signals stay with its own threads.
  [[nodiscard]] static Result<Thread> Start(std::function<void()> body);
  // Nobody waits for this one. It starts detached, since glibc's pthread_detach races with its end.
  // If it runs out of memory, it ends as if it had hung.
  [[nodiscard]] static Status StartDetached(std::function<void()> body);

  void Join();  // Does nothing if there is no thread.

 private:
  std::optional<pthread_t> id_;
};

// Gives all of the process's later threads such a stack. It is not for a library to call.
void UseOwnStackSize();

// Enlarges the process's table of descriptors to hold so many, or as many as it may open. Once
// there are threads, Linux stops whoever makes that table double for tens of milliseconds. So call
// it before they start, or at least before anyone is in a hurry. See journal/missed-goals.md.
void MakeRoomForDescriptors(std::size_t count);

// On Linux, niceness is a thread's own. Threads that it starts inherit it, and none can go back.
[[nodiscard]] int ThreadNiceness();
void MakeThreadNicer(int by);

[[nodiscard]] Duration ThreadCpuTime();
// How many the calling thread may run on.
[[nodiscard]] std::size_t UsableCores();

}  // namespace sluice::io
