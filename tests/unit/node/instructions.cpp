#include "unit/node/instructions.h"

#include <ucontext.h>

#include <atomic>
#include <csignal>

namespace sluice::test {

#if defined(__x86_64__) && !defined(__SANITIZE_ADDRESS__) && !defined(__SANITIZE_THREAD__)

namespace {

constexpr greg_t kTrapFlag = 0x100;
std::atomic<std::uint64_t> traps_left;  // NOLINT(*-avoid-non-const-global-variables)

void OnTrap(int /*signal*/, siginfo_t* /*info*/, void* context) {
  greg_t& flags = static_cast<ucontext_t*>(context)->uc_mcontext.gregs[REG_EFL];
  if (traps_left > 0) --traps_left;
  flags = traps_left > 0 ? flags | kTrapFlag : flags & ~kTrapFlag;
}

}  // namespace

bool CanCountInstructions() { return true; }

std::uint64_t CountInstructions(std::uint64_t most, const std::function<void()>& work) {
  struct sigaction action {};
  struct sigaction before {};
  action.sa_sigaction = OnTrap;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGTRAP, &action, &before);
  traps_left = most + 1;
  (void)std::raise(SIGTRAP);
  work();
  const std::uint64_t count = most + 1 - traps_left.exchange(0);
  sigaction(SIGTRAP, &before, nullptr);
  return count;
}

#else

bool CanCountInstructions() { return false; }

std::uint64_t CountInstructions(std::uint64_t /*most*/, const std::function<void()>& work) {
  work();
  return 0;
}

#endif

}  // namespace sluice::test
