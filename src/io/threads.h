// Threads that a library starts inside somebody else's program.
#pragma once

#include <functional>
#include <thread>

#include "base/basics.h"

namespace sluice::io {

// Starts a thread with every signal blocked, so the program's signals stay with its own threads.
[[nodiscard]] Result<std::thread> StartThread(std::function<void()> body);

}  // namespace sluice::io
