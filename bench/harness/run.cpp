#include "harness/run.h"

#include <sys/resource.h>

#include <random>

#include "base/text.h"
#include "harness/completeness.h"
#include "harness/progress.h"
#include "harness/supervisor.h"
#include "launch/interrupt.h"
#include "node/node.h"
#include "wire/cluster_file.h"

namespace sluice::bench {
namespace {

Result<std::unique_ptr<Hosts>> MeetHosts(const Workload& workload, const RunOptions& options) {
  // A cluster remembers the steps that a stream has freed, so each run needs a new one.
  std::random_device random;
  std::string stream = fmt::format("bench-{:08x}{:08x}", random(), random());
  if (options.cluster_file.empty()) return std::make_unique<Hosts>(std::move(stream));
  const Result<wire::ClusterFile> cluster = wire::ReadClusterFile(options.cluster_file);
  if (!cluster) return Fail(cluster.error());
  if (options.spread.hosts == 1) return std::make_unique<Hosts>(std::move(stream));
  const Meeting meeting{.coordinator = options.coordinator,
                        .credentials = cluster->credentials,
                        .workload = Fingerprint(workload),
                        .hosts = options.spread.hosts,
                        .host_index = options.spread.host_index,
                        .steps = workload.steps,
                        .patience = options.patience};
  return meeting.host_index == 0 ? Coordinate(meeting, std::move(stream)) : Follow(meeting);
}

Result<std::unique_ptr<Testbed>> StartTestbed(const Workload& workload, const RunOptions& options) {
  if (!options.cluster_file.empty()) return nullptr;
  const Progress progress(workload.steps);
  progress.Draw(fmt::format("  starting {} nodes", workload.cluster.nodes));
  return Testbed::Start(options.scratch, options.logs,
                        {.nodes = workload.cluster.nodes,
                         .memory = workload.cluster.memory,
                         .flash = workload.cluster.flash,
                         .flash_bytes_per_s = workload.cluster.flash_bytes_per_s,
                         .policy = options.policy,
                         .threads = options.node_threads});
}

Result<Board> MakeBoard(const Workload& workload, const std::vector<Process>& processes,
                        const Spread& spread, Nanos clock_offset) {
  Board::Setup setup{
      .steps = workload.steps, .only_host = spread.hosts == 1, .clock_offset = clock_offset};
  for (const Process& process : processes) {
    for (const Crew& crew : process) {
      (crew.group ? setup.consumers : setup.producers) += crew.ranks.size();
    }
  }
  return Board::Create(setup);
}

// A run that failed would otherwise keep its steps in somebody's cluster for good.
void DiscardSteps(const Job& job) {
  constexpr Timeout kLimit = 5s;
  Client::Connect({.cluster_file = job.cluster_file, .connect_timeout = kLimit})
      .and_then([&](const Client& client) { return client.Rewind(job.stream, 0, kLimit); })
      .or_else([&](const Error& error) {
        fmt::print(stderr, "warning: steps may be left; `sluice rewind {} 0` discards them: {}\n",
                   job.stream, Escaped(error.message));
      });
}

// A process with many ranks has many sockets.
void AllowAllFiles() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace

Status CheckOptions(const Workload& workload, const RunOptions& options) {
  if (options.spread.host_index >= options.spread.hosts) {
    return Fail(Code::kInvalidArgument, "--host-index must be less than --hosts");
  }
  for (const Event& event : workload.events) {
    if (event.HitsNode() && !options.cluster_file.empty()) {
      return Fail(Code::kInvalidArgument,
                  "node events need a cluster that bench starts: drop them, or drop --cluster");
    }
    if (event.node >= workload.cluster.nodes) {
      return Fail(Code::kInvalidArgument, "--nodes leaves no node {} for the event at step {}",
                  *event.node, event.step);
    }
  }
  return options.cluster_file.empty() ? wire::CheckFounding(workload.cluster.nodes, options.policy)
                                      : Status();
}

RunResult Run(const Workload& workload, const Decomposition& decomposition,
              const RunOptions& options) {
  launch::CatchInterrupts();
  AllowAllFiles();
  const auto testbed = StartTestbed(workload, options);
  if (!testbed) return {.outcome = Fail(testbed.error())};
  Result<Board> board = RunStopped();  // Outlives the hosts, which need to meet before it is made.
  const auto hosts = MeetHosts(workload, options);
  if (!hosts) return {.outcome = Fail(hosts.error())};
  const std::vector<Process> processes = DealRanks(workload, options.spread);
  board = MakeBoard(workload, processes, options.spread, (*hosts)->clock_offset());
  if (!board) return {.outcome = (*hosts)->Conclude(Fail(board.error()))};

  const Job job{.workload = workload,
                .decomposition = decomposition,
                .board = *board,
                .cluster_file = *testbed ? (*testbed)->cluster_file() : options.cluster_file,
                .stream = (*hosts)->stream()};
  auto [outcome, measured] = Supervise(job, processes, **hosts,
                                       {.patience = options.patience,
                                        .watch_interval = options.watch_interval,
                                        .watches_cluster = options.spread.host_index == 0,
                                        .testbed = testbed->get()});
  if (outcome && measured) outcome = CheckCompleteness(workload, measured->steps);
  RunResult result{.outcome = (*hosts)->Conclude(outcome)};
  if (!result.outcome && !*testbed && options.spread.host_index == 0) DiscardSteps(job);
  if (measured) result.report = MakeReport(workload, decomposition, *measured);
  return result;
}

}  // namespace sluice::bench
