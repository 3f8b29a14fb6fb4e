#include "io/threads.h"

#include <sched.h>
#include <sys/resource.h>

#include <csignal>
#include <ctime>
#include <system_error>

namespace sluice::io {

Result<std::thread> StartThread(std::function<void()> body) {
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  pthread_sigmask(SIG_SETMASK, &all, &before);  // The new thread inherits it.
  Result<std::thread> thread;
  try {
    thread = std::thread(std::move(body));
  } catch (const std::system_error& error) {
    thread = Fail(Code::kSystem, "cannot start a thread: {}", error.what());
  }
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return thread;
}

int ThreadNiceness() { return getpriority(PRIO_PROCESS, 0); }

void MakeThreadNicer(int by) { setpriority(PRIO_PROCESS, 0, ThreadNiceness() + by); }

Duration ThreadCpuTime() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

std::size_t UsableCores() {
  cpu_set_t allowed;
  return sched_getaffinity(0, sizeof allowed, &allowed) == 0 ? CPU_COUNT(&allowed) : CPU_SETSIZE;
}

}  // namespace sluice::io
