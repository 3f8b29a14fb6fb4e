#include "harness/rank_processes.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "harness/fork.h"

namespace sluice::bench {
namespace {

std::string DescribeEnd(std::string_view rank, int status) {
  if (WIFSIGNALED(status)) {
    return fmt::format("the process of {} died: {}", rank, strsignal(WTERMSIG(status)));
  }
  return fmt::format("the process of {} exited with code {}", rank, WEXITSTATUS(status));
}

void Live(const Job& job, const Life& life) {
  try {
    const Status done = life.crew.group ? Consume(job, life) : Produce(job, life);
    if (!done) job.board.Fail(done.error().message);
  } catch (const std::exception& error) {
    job.board.Fail(fmt::format("{}: {}", RankName(job.workload, life.crew, life.crew.ranks.front()),
                               error.what()));
  }
}

// Lets the barriers open without a producer that will never return.
void StandIn(const Job& job, Step first) {
  for (Step step = first; step < job.workload.steps; ++step) {
    job.board.Finish(Side::kProducers, step, 1);
  }
  job.board.Adjust(kAbsent, -1);
}

// Gives a rank a new process each time that an event kills it. This one has no threads or client.
void Reincarnate(const Job& job, const Crew& crew) {
  Life life{.crew = crew, .events = crew.events, .resumes_at = std::nullopt};
  for (;;) {
    const Result<pid_t> child = Fork([&] { Live(job, life); });
    if (!child) return job.board.Fail(child.error().message);
    int status = 0;
    TEMP_FAILURE_RETRY(waitpid(*child, &status, 0));
    if (status == 0) return;
    const auto death = std::ranges::find_if(life.events, &Event::KillsRank);
    if (death == life.events.end() || !WIFSIGNALED(status) || WTERMSIG(status) != SIGKILL) {
      return job.board.Fail(DescribeEnd(RankName(job.workload, crew, crew.ranks.front()), status));
    }
    if (!death->length) return StandIn(job, death->step);
    if (!job.board.Sleep(*death->length)) return;
    life.resumes_at = death->step;
    life.events = {death + 1, life.events.end()};
  }
}

void RunProcess(const Job& job, const Process& process) {
  const Crew& first = process.front();
  if (std::ranges::any_of(first.events, &Event::KillsRank)) return Reincarnate(job, first);
  std::vector<std::jthread> threads;
  for (const Crew& crew : std::span(process).subspan(1)) {
    threads.emplace_back([&job, &crew] { Live(job, {crew, crew.events, std::nullopt}); });
  }
  Live(job, {first, first.events, std::nullopt});
}

}  // namespace

RankProcesses::~RankProcesses() {
  for (const auto& [pid, rank] : running_) kill(pid, SIGKILL);
  for (const auto& [pid, rank] : running_) TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
}

Status RankProcesses::Start(const std::vector<Process>& processes) {
  for (const Process& process : processes) {
    const Result<pid_t> child = Fork([&] { RunProcess(job_, process); });
    if (!child) return Fail(child.error());
    if (group_ == 0) group_ = *child;
    setpgid(*child, group_);
    const Crew& first = process.front();
    running_.emplace(*child, RankName(job_.workload, first, first.ranks.front()));
  }
  return {};
}

bool RankProcesses::Poll() {
  while (!running_.empty()) {
    int status = 0;
    const pid_t ended = waitpid(-group_, &status, WNOHANG);
    if (ended <= 0) break;
    if (status != 0) job_.board.Fail(DescribeEnd(running_.at(ended), status));
    running_.erase(ended);
  }
  return !running_.empty();
}

}  // namespace sluice::bench
