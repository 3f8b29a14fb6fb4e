#include "support/program.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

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

Outcome Process::Wait() {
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
