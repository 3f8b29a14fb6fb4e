// Threads that a library starts inside somebody else's program.
#pragma once

#include <functional>
#include <thread>

#include "base/basics.h"

namespace sluice::io {

// Starts a thread with every signal blocked, so the program's signals stay with its own threads.
[[nodiscard]] Result<std::thread> StartThread(std::function<void()> body);

// Keeps the calling thread's share of the cores, but makes it wait for a free one or for its turn
// when it wakes, instead of displacing a running thread. Threads that it starts inherit this.
void NeverPreemptOnWaking();

[[nodiscard]] Duration ThreadCpuTime();
// How many the calling thread may run on.
[[nodiscard]] std::size_t UsableCores();

}  // namespace sluice::io
