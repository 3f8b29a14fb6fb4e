#include "harness/job.h"

#include <unistd.h>

#include <csignal>

namespace sluice::bench {

tl::unexpected<Error> Blame(const Job& job, const Crew& crew, Rank rank, Error error) {
  return Fail(error.code, "{}: {}", RankName(job.workload, crew, rank), error.message);
}

void Die() {
  kill(getpid(), SIGKILL);
  Panic("SIGKILL ends a process");
}

bool AwaitRecovery(const Job& job, Step step) {
  const auto events = std::ranges::equal_range(job.workload.events, step, {}, &Event::step);
  if (std::ranges::none_of(events, &Event::HitsNode)) return true;
  // Once this step is under way, the fault outstanding may be its own.
  return job.board.Await(kFaulted, [&] {
    return job.board.Get(kFaulted) == 0 || job.board.RecordOf(step).began != 0;
  });
}

Result<Client> Connect(const Job& job) {
  return Persist(job, [&] { return Client::Connect({.cluster_file = job.cluster_file}); });
}

}  // namespace sluice::bench
