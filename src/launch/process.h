// Starting, watching and ending other processes.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/basics.h"

namespace sluice::launch {

struct Redirects {
  std::filesystem::path input = "/dev/null";
  std::filesystem::path output = "/dev/null";  // Appended to, as is `errors`.
  std::filesystem::path errors = "/dev/null";
};

// The path of the program that this process runs.
[[nodiscard]] std::filesystem::path ThisProgram();

// Runs `command` in a session of its own, with default signals and no other descriptor of ours.
[[nodiscard]] Result<pid_t> Spawn(std::vector<std::string> command, const Redirects& redirects);

// False once all its threads have ended and let go of its files, reaped or not.
[[nodiscard]] bool IsAlive(pid_t pid);
// 0 if the process is gone.
[[nodiscard]] std::uint64_t PeakRssBytes(pid_t pid);

// Sends `signal`, then SIGKILL to any that linger, and returns once each has ended or `rests`.
[[nodiscard]] Status EndProcesses(std::span<const pid_t> pids, int signal,
                                  const std::function<bool(pid_t)>& rests = {});

}  // namespace sluice::launch
