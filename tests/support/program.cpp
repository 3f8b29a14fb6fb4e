#include "support/program.h"

#include <poll.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "io/descriptor.h"
#include "launch/process.h"
#include "support/results.h"

namespace sluice::test {

std::string HostOf(int index) {
  return fmt::format("127.{}.{}.{}", index + 1, ::getpid() / 256 % 256, ::getpid() % 256);
}

std::string SluiceProgram() { return SLUICE_PROGRAM; }

Process::Process(std::vector<std::string> command, std::string_view input)
    : pid_(Must(launch::Spawn(std::move(command), {.input = streams_.Write("in", input),
                                                   .output = streams_ / "out",
                                                   .errors = streams_ / "err"}))) {}

Process::~Process() {
  Signal(SIGKILL);
  Wait();
}

void Process::Signal(int signal) const {
  if (!exit_code_) ::kill(pid_, signal);
}

void Process::EndIfHung() const {
  constexpr int kLongestRunMs = 450'000;  // Less than CTest's limit, which names no process.
  const io::Descriptor process(static_cast<int>(::syscall(SYS_pidfd_open, pid_, 0)));
  pollfd ended{.fd = process.get(), .events = POLLIN};
  if (!process || TEMP_FAILURE_RETRY(::poll(&ended, 1, kLongestRunMs)) != 0) return;
  const std::filesystem::path proc = fmt::format("/proc/{}", pid_);
  std::string report = streams_.Read(proc / "cmdline");
  std::ranges::replace(report, '\0', ' ');
  for (const auto& thread : std::filesystem::directory_iterator(proc / "task")) {
    report += fmt::format("\n{} waits in {}", streams_.Read(thread.path() / "stat"),
                          streams_.Read(thread.path() / "wchan"));
  }
  ADD_FAILURE() << "a process hung: " << report;
  Signal(SIGKILL);
}

Outcome Process::Wait() {
  if (!exit_code_) EndIfHung();
  while (!exit_code_) {
    int status = 0;
    if (::waitpid(pid_, &status, 0) < 0 && errno == EINTR) continue;
    exit_code_ = WIFEXITED(status) ? WEXITSTATUS(status) : 128 + WTERMSIG(status);
  }
  return {*exit_code_, streams_.Read("out"), streams_.Read("err")};
}

std::vector<std::string> SluiceCommand(std::vector<std::string> arguments) {
  arguments.insert(arguments.begin(), SluiceProgram());
  return arguments;
}

Outcome RunSluice(std::vector<std::string> arguments, std::string_view input) {
  return Process(SluiceCommand(std::move(arguments)), input).Wait();
}

}  // namespace sluice::test
