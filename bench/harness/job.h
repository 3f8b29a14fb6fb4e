// What producers and consumers have in common.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "harness/board.h"
#include "harness/crews.h"
#include "harness/decomposition.h"
#include "sluice/client.h"

namespace sluice::bench {

struct Job {
  const Workload& workload;
  const Decomposition& decomposition;
  const Board& board;
  std::string cluster_file;
  std::string stream;
};

// One life of a crew. A rank that an event kills has another after it.
struct Life {
  const Crew& crew;
  std::span<const Event> events;  // Those still to come.
  std::optional<Step> resumes_at;
};

// Each runs a crew to the end of the workload. kCancelled: the run was stopped.
[[nodiscard]] Status Produce(const Job& job, const Life& life);
[[nodiscard]] Status Consume(const Job& job, const Life& life);

// Puts the rank's name in front of the message.
[[nodiscard]] tl::unexpected<Error> Blame(const Job& job, const Crew& crew, Rank rank, Error error);

// Ends this process as a crash would.
[[noreturn]] void Die();

// Holds a step that has a node fault until the cluster has recovered from the one before.
[[nodiscard]] bool AwaitRecovery(const Job& job, Step step);

// Repeats `call` for as long as the result says to try later: faults and pressure may cost any
// amount of time, and whoever watches the run decides when that is too much.
template <class T, class Call>
Result<T> Persist(const Job& job, Result<T> result, const Call& call) {
  while (!result &&
         (IsRetryable(result.error().code) || result.error().code == Code::kProducerLost)) {
    if (result.error().code == Code::kBackpressure) job.board.Adjust(kRefusals, 1);
    if (!job.board.Sleep(10ms)) return RunStopped();
    result = call();
  }
  return result;
}

template <class Call>
auto Persist(const Job& job, const Call& call) {
  return Persist(job, call(), call);
}

// Makes one call for each of `ranks` ranks. A lone rank uses the blocking form, as a program with
// one process a rank does. More are all started before any is waited for.
template <class Start, class Call>
auto CallForEach(const Job& job, std::size_t ranks, const Start& start, const Call& call) {
  std::vector<decltype(start(0))> started;
  for (std::size_t i = 0; i < ranks && ranks > 1; ++i) started.push_back(start(i));
  std::vector<decltype(call(0))> results;
  for (std::size_t i = 0; i < ranks; ++i) {
    results.push_back(
        Persist(job, started.empty() ? call(i) : started[i].Wait(), [&] { return call(i); }));
  }
  return results;
}

[[nodiscard]] Result<Client> Connect(const Job& job);

}  // namespace sluice::bench
