// What the kernel says of another thread of this host.
#pragma once

#include "base/basics.h"

namespace sluice::io {

struct Sighting {
  enum class State : std::uint8_t {
    kUnknown,
    kRunnable,  // It runs, or only waits for a core.
    kBlocked,   // Asleep, waiting in the kernel, traced or frozen. That may last a moment, or not.
    kHalted,    // Stopped by a signal, dying or gone.
  };

  State state = State::kUnknown;
  Duration cpu_time{};  // In steps of about 10 ms.
};

}  // namespace sluice::io
