#include "bench/interrupt.h"

#include <atomic>
#include <csignal>

namespace sluice::bench {
namespace {

std::atomic<bool> interrupted;

void Handle(void (*handler)(int)) {
  for (const int signal : {SIGINT, SIGTERM, SIGHUP}) std::signal(signal, handler);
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

}  // namespace sluice::bench
