#include "launch/interrupt.h"

#include <atomic>
#include <csignal>

namespace sluice::launch {
namespace {

std::atomic<bool> interrupted;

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

void CatchInterrupts() {
  Handle([](int /*signal*/) { interrupted = true; });
}

void UncatchInterrupts() { Handle(SIG_DFL); }

bool Interrupted() { return interrupted; }

Status KeepWaiting(Instant deadline, std::string_view awaited) {
  if (Interrupted()) return Fail(Code::kCancelled, "interrupted");
  if (std::chrono::steady_clock::now() < deadline) return {};
  return Fail(Code::kSystem, "gave up waiting for {}", awaited);
}

}  // namespace sluice::launch
