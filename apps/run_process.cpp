#include "run_process.h"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "command.h"
#include "wire/settings_file.h"

namespace sluice::cli {
namespace {

// As in a shell.
constexpr int kCannotBeRun = 126;
constexpr int kNotFound = 127;

sigset_t HeldSignals() {
  sigset_t held;
  sigemptyset(&held);
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGQUIT, SIGUSR1, SIGUSR2, SIGCHLD}) {
    struct sigaction action {};
    ::sigaction(number, nullptr, &action);
    if (action.sa_handler != SIG_IGN) sigaddset(&held, number);
  }
  return held;
}

}  // namespace

int Become(std::vector<std::string> command) {
  std::vector<char*> words(command.size() + 1, nullptr);
  std::ranges::transform(command, words.begin(), [](std::string& word) { return word.data(); });
  std::signal(SIGXFSZ, SIG_DFL);
  ::execvp(words.front(), words.data());
  const int error = errno;
  std::ignore = Report(Fail(wire::FileError("run", command.front(), error)));
  return error == ENOENT ? kNotFound : kCannotBeRun;
}

Child::Child(std::vector<std::string> command, const std::function<void()>& prepare)
    : pid_(::fork()) {
  if (pid_ < 0) {
    std::ignore = Report(Fail(wire::FileError("run", command.front(), errno)));
    exit_code_ = kCannotBeRun;
  }
  if (pid_ != 0) return;
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  const sigset_t held = HeldSignals();
  ::pthread_sigmask(SIG_UNBLOCK, &held, nullptr);
  prepare();
  ::_exit(Become(std::move(command)));
}

std::optional<int> Child::ExitCode() {
  if (int ending = 0; !exit_code_ && ::waitpid(pid_, &ending, WNOHANG) == pid_) {
    exit_code_ = WIFSIGNALED(ending) ? kKilledBy + WTERMSIG(ending) : WEXITSTATUS(ending);
  }
  return exit_code_;
}

void Child::Signal(int number) const {
  if (!exit_code_) ::kill(pid_, number);
}

void HoldSignals() {
  std::signal(SIGCHLD, SIG_DFL);
  const sigset_t held = HeldSignals();
  ::pthread_sigmask(SIG_BLOCK, &held, nullptr);
}

bool Signalled::Ends() const { return number != SIGUSR1 && number != SIGUSR2; }

bool HasHeldSignal() {
  sigset_t pending;
  ::sigpending(&pending);
  const sigset_t held = HeldSignals();
  sigandset(&pending, &pending, &held);
  sigdelset(&pending, SIGCHLD);
  return sigisemptyset(&pending) == 0;
}

std::optional<Signalled> AwaitSignal() {
  const sigset_t held = HeldSignals();
  const timespec wait{0, std::chrono::nanoseconds(100ms).count()};
  siginfo_t signal{};
  if (::sigtimedwait(&held, &signal, &wait) < 0 || signal.si_signo == SIGCHLD) return std::nullopt;
  return Signalled{signal.si_signo, signal.si_code == SI_KERNEL};
}

}  // namespace sluice::cli
