// The client leaves its host's signals alone, and is not disturbed by them.
#include <sys/time.h>

#include <atomic>
#include <csignal>
#include <numeric>

#include "c_api_test.h"

namespace sluice::test {
namespace {

std::atomic<int> ticks = 0;
std::atomic<int> ticks_on_other_threads = 0;
thread_local bool is_host_thread = false;

// SIGALRM every millisecond, without SA_RESTART.
class Ticker {
 public:
  Ticker() {
    is_host_thread = true;
    struct sigaction action {};
    action.sa_handler = [](int) { ++(is_host_thread ? ticks : ticks_on_other_threads); };
    sigaction(SIGALRM, &action, nullptr);
    Every({.tv_usec = 1000});
  }
  ~Ticker() { Every({}); }

 private:
  static void Every(timeval period) {
    const itimerval timer{period, period};
    setitimer(ITIMER_REAL, &timer, nullptr);
  }
};

// The handler of each signal but the ticker's, and whether this thread blocks it.
std::vector<std::pair<void (*)(int), int>> SignalState() {
  sigset_t mask;
  pthread_sigmask(SIG_BLOCK, nullptr, &mask);
  std::vector<std::pair<void (*)(int), int>> state;
  for (int signal = 1; signal <= SIGSYS; ++signal) {
    struct sigaction action {};
    sigaction(signal, nullptr, &action);
    state.emplace_back(signal == SIGALRM ? nullptr : action.sa_handler, sigismember(&mask, signal));
  }
  return state;
}

TEST_F(CApiTest, TransfersSurviveTimerSignalsAndANodeDyingMidSend) {
  std::signal(SIGPIPE, SIG_DFL);
  const auto before = SignalState();
  Begin({.nodes = 4});
  std::vector<std::uint8_t> bytes(32 * kMiB + 1);
  std::iota(bytes.begin(), bytes.end(), 0);
  DeclareBytes("a", bytes.size());
  AwaitProtected();

  const Ticker ticker;
  std::vector<std::uint8_t> got;
  const std::uint64_t count = bytes.size();
  const sluice_source piece{"a", SLUICE_UINT8, 1, nullptr, &count, bytes.data()};
  for (std::uint64_t step = 0; step < 4; ++step) {
    OwnedCall put;
    Must(sluice_start_put(writer_, step, layout_, &piece, 1, SLUICE_SEAL, kWait, put.Out()));
    if (step == 2) {
      const int start = ticks;
      while (ticks < start + 5) pause();
      Must(cluster().Kill(1));
    }
    Must(sluice_call_wait(put, nullptr));
    OpenNext();
    got.assign(bytes.size(), 0);
    Must(GetBytes("a", got));
    EXPECT_TRUE(got == bytes);
    Must(sluice_release(step_, kWait));
  }
  EXPECT_EQ(ticks_on_other_threads, 0);
  EXPECT_EQ(SignalState(), before);
}

}  // namespace
}  // namespace sluice::test
