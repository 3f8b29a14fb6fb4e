// The processes that this machine's ranks run in.
#pragma once

#include <sys/types.h>

#include <map>
#include <string>

#include "harness/job.h"

namespace sluice::bench {

// None outlives this object, or the thread that started it.
class RankProcesses {
 public:
  explicit RankProcesses(const Job& job) : job_(job) {}
  RankProcesses(const RankProcesses&) = delete;
  RankProcesses& operator=(const RankProcesses&) = delete;
  ~RankProcesses();

  // Forks, so the caller must be its process's only thread.
  [[nodiscard]] Status Start(const std::vector<Process>& processes);

  // Whether any still runs. One that has failed or crashed fails the run, through the board.
  [[nodiscard]] bool Poll();

 private:
  const Job& job_;
  pid_t group_ = 0;  // Their own, so that a terminal's Ctrl-C reaches only the parent.
  std::map<pid_t, std::string> running_;  // with the name of the first rank of each
};

}  // namespace sluice::bench
