#include "launch/process.h"

#include <gtest/gtest.h>
#include <linux/sched.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

namespace sluice::launch {
namespace {

// With that id, or with any for 0. Negative if the id is taken, or may not be chosen.
pid_t StartIdleChild(pid_t id) {
  clone_args arguments{.exit_signal = SIGCHLD,
                       .set_tid = id != 0 ? reinterpret_cast<std::uintptr_t>(&id) : 0,
                       .set_tid_size = id != 0 ? 1U : 0U};
  const auto child = static_cast<pid_t>(syscall(SYS_clone3, &arguments, sizeof arguments));
  if (child != 0) return child;
  for (;;) pause();
}

void Reap(pid_t child) {
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST(EndProcesses, SparesAProcessThatHasTakenOverTheId) {
  const pid_t pid = StartIdleChild(0);
  if (pid < 0) GTEST_SKIP() << "this kernel has no clone3";
  pid_t heir = 0;
  int looks = 0;
  const auto rests = [&](pid_t /*pid*/) {
    if (++looks != 2) return false;  // The first comes before the signal.
    Reap(pid);
    std::this_thread::sleep_for(20ms);  // Start times count hundredths of a second.
    heir = StartIdleChild(pid);
    return false;
  };
  EXPECT_TRUE(EndProcesses({&pid, 1}, SIGCONT, rests));
  if (heir < 0) GTEST_SKIP() << "only root may choose a process's id";
  ASSERT_EQ(heir, pid);
  EXPECT_TRUE(IsAlive(heir));
  Reap(heir);
}

}  // namespace
}  // namespace sluice::launch
