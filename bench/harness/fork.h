// Child processes that cannot outlive a benchmark.
#pragma once

#include <sys/prctl.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstring>

#include "launch/interrupt.h"

namespace sluice::bench {

// Runs `body` in a child that dies with its parent.
template <class Body>
Result<pid_t> Fork(const Body& body) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return Fail(Code::kSystem, "cannot start a process: {}", std::strerror(errno));
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  launch::UncatchInterrupts();
  if (getppid() == parent) body();
  _exit(0);
}

}  // namespace sluice::bench
