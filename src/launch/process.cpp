#include "launch/process.h"

#include <fcntl.h>
#include <spawn.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <sstream>
#include <thread>

#include <boost/algorithm/string/trim.hpp>

#include "wire/settings_file.h"

namespace sluice::launch {
namespace {

// What follows `label` in /proc/<pid>/status; empty if there is no such process or line.
std::string StatusField(pid_t pid, std::string_view label) {
  std::ifstream status(fmt::format("/proc/{}/status", pid));
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(label)) return boost::trim_copy(line.substr(label.size()));
  }
  return {};
}

std::uint64_t StatusNumber(pid_t pid, std::string_view label) {
  return std::strtoull(StatusField(pid, label).c_str(), nullptr, 10);
}

// An id is given out again, at times within seconds. With its start time it names one process.
class Victim {
 public:
  Victim(pid_t pid, std::function<bool(pid_t)> rests)
      : pid_(pid), started_(StartTime()), rests_(std::move(rests)) {}

  [[nodiscard]] bool Runs() const {
    return IsAlive(pid_) && StartTime() == started_ && !(rests_ && rests_(pid_));
  }
  void Signal(int signal) const {
    if (!Runs()) return;
    ::kill(pid_, signal);
    ::kill(pid_, SIGCONT);  // A paused process acts on no other signal than SIGKILL.
  }

 private:
  // The 20th field after the program's name, which may itself hold blanks and brackets.
  [[nodiscard]] std::string StartTime() const {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid_)), line, '\0');
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    std::string field;
    for (int count = 0; count < 20; ++count) fields >> field;
    return field;
  }

  pid_t pid_;
  std::string started_;
  std::function<bool(pid_t)> rests_;
};

bool SignalAndWait(std::span<const Victim> victims, int signal, Duration patience) {
  for (const Victim& victim : victims) victim.Signal(signal);
  const Instant deadline = std::chrono::steady_clock::now() + patience;
  while (std::ranges::any_of(victims, &Victim::Runs)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

}  // namespace

std::filesystem::path ThisProgram() { return std::filesystem::read_symlink("/proc/self/exe"); }

Result<pid_t> Spawn(std::vector<std::string> command, const Redirects& redirects) {
  std::vector<char*> arguments(command.size() + 1, nullptr);
  std::ranges::transform(command, arguments.begin(), [](std::string& word) { return word.data(); });

  constexpr int kAppend = O_WRONLY | O_CREAT | O_APPEND;
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, redirects.input.c_str(), O_RDONLY, 0);
  ::posix_spawn_file_actions_addopen(&files, STDOUT_FILENO, redirects.output.c_str(), kAppend,
                                     0600);
  ::posix_spawn_file_actions_addopen(&files, STDERR_FILENO, redirects.errors.c_str(), kAppend,
                                     0600);
  // One by one, since glibc has no call for that before 2.34.
  for (const auto& open : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int descriptor = std::stoi(open.path().filename());
    if (descriptor > STDERR_FILENO) ::posix_spawn_file_actions_addclose(&files, descriptor);
  }

  sigset_t all;
  sigset_t none;
  sigfillset(&all);
  sigemptyset(&none);
  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  ::posix_spawnattr_setsigdefault(&attributes, &all);
  ::posix_spawnattr_setsigmask(&attributes, &none);
  ::posix_spawnattr_setflags(&attributes,
                             POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK);

  pid_t pid = 0;
  const int error =
      ::posix_spawn(&pid, arguments[0], &files, &attributes, arguments.data(), environ);
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  if (error != 0) return Fail(wire::FileError("run", command.front(), error));
  return pid;
}

bool IsAlive(pid_t pid) {
  const std::string state = StatusField(pid, "State:");
  if (state.starts_with('Z')) return StatusNumber(pid, "Threads:") > 1;
  return !state.empty() && !state.starts_with('X');
}

std::uint64_t PeakRssBytes(pid_t pid) { return StatusNumber(pid, "VmHWM:") * kKiB; }

Status EndProcesses(std::span<const pid_t> pids, int signal,
                    const std::function<bool(pid_t)>& rests) {
  std::vector<Victim> victims;
  for (const pid_t pid : pids) victims.emplace_back(pid, rests);
  if (SignalAndWait(victims, signal, 10s) || SignalAndWait(victims, SIGKILL, 60s)) return {};
  return Fail(Code::kSystem, "not all of the processes {} could be ended", fmt::join(pids, ", "));
}

}  // namespace sluice::launch
