#include "launch/interrupt.h"

#include <sys/time.h>

#include <atomic>
#include <csignal>

namespace sluice::launch {
namespace {

// Wrappers such as timeout pass on a signal that this process has had already.
constexpr Duration kEchoesEndAfter = 500ms;

std::atomic<bool> interrupted;
std::atomic<Instant> forced_from = Instant::max();
static_assert(std::atomic<Instant>::is_always_lock_free);

// A signal that comes between a look at the flag and a blocking call does not break that call off.
// So from the first one on, a timer does.
void KeepBreakingOff() {
  constexpr timeval kPeriod{.tv_sec = 0, .tv_usec = 100'000};
  constexpr itimerval kTimer{.it_interval = kPeriod, .it_value = kPeriod};
  struct sigaction action {};
  action.sa_handler = [](int /*signal*/) {};
  ::sigaction(SIGALRM, &action, nullptr);
  ::setitimer(ITIMER_REAL, &kTimer, nullptr);
}

void OnSignal(int signal) {
  if (!interrupted.exchange(true)) KeepBreakingOff();
  if (signal != SIGINT) return;
  const Instant now = std::chrono::steady_clock::now();
  Instant from = Instant::max();
  if (forced_from.compare_exchange_strong(from, now + kEchoesEndAfter) || now < from) return;
  std::signal(SIGINT, SIG_DFL);
  std::raise(SIGINT);
}

void Handle(void (*handler)(int)) {
  struct sigaction action {};
  ::sigaction(SIGHUP, nullptr, &action);
  const bool under_nohup = action.sa_handler == SIG_IGN;
  action = {};
  action.sa_handler = handler;
  for (const int signal : {SIGINT, SIGTERM}) ::sigaction(signal, &action, nullptr);
  if (!under_nohup) ::sigaction(SIGHUP, &action, nullptr);
}

}  // namespace

void CatchInterrupts() { Handle(OnSignal); }

void UncatchInterrupts() { Handle(SIG_DFL); }

bool Interrupted() { return interrupted; }

void IgnoreJobWarnings() {
  for (const int warning : {SIGUSR1, SIGUSR2, SIGXCPU}) std::signal(warning, SIG_IGN);
}

Status KeepWaiting(Instant deadline, std::string_view awaited) {
  if (Interrupted()) return Fail(Code::kCancelled, "interrupted");
  if (std::chrono::steady_clock::now() < deadline) return {};
  return Fail(Code::kSystem, "gave up waiting for {}", awaited);
}

}  // namespace sluice::launch
