// Threads that a library starts inside somebody else's program.
#pragma once

#include <functional>
#include <thread>

#include "base/basics.h"

namespace sluice::io {

// Starts a thread with every signal blocked, so the program's signals stay with its own threads.
[[nodiscard]] Result<std::thread> StartThread(std::function<void()> body);

// On Linux, niceness is a thread's own. Threads that it starts inherit it, and none can go back.
[[nodiscard]] int ThreadNiceness();
void MakeThreadNicer(int by);

[[nodiscard]] Duration ThreadCpuTime();
// How many the calling thread may run on.
[[nodiscard]] std::size_t UsableCores();

}  // namespace sluice::io
