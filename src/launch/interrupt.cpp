#include "launch/interrupt.h"

#include <atomic>
#include <csignal>

namespace sluice::launch {
namespace {

// Wrappers such as timeout pass on a signal that this process has had already.
constexpr Duration kEchoesEndAfter = 500ms;

std::atomic<bool> interrupted;
std::atomic<Instant> forced_from = Instant::max();
static_assert(std::atomic<Instant>::is_always_lock_free);

void OnSignal(int signal) {
  interrupted = true;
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

Status KeepWaiting(Instant deadline, std::string_view awaited) {
  if (Interrupted()) return Fail(Code::kCancelled, "interrupted");
  if (std::chrono::steady_clock::now() < deadline) return {};
  return Fail(Code::kSystem, "gave up waiting for {}", awaited);
}

}  // namespace sluice::launch
