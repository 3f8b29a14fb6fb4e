#include "harness/supervisor.h"

#include <atomic>
#include <thread>

#include "harness/progress.h"
#include "harness/rank_processes.h"
#include "launch/interrupt.h"

namespace sluice::bench {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Duration kTick = 100ms;
constexpr Duration kFreeingLimit = 30s;

// The longest that the workload itself can keep a step waiting.
Duration LongestPause(const Workload& workload) {
  Timeout compute = workload.producers.compute;
  for (const Group& group : workload.groups) compute = std::max(compute, group.compute);
  Timeout event_length{};
  for (const Event& event : workload.events) {
    event_length = std::max(event_length, event.length.value_or(0ms));
  }
  return compute + event_length;
}

// What `status` shows to be still allocated to `stream`, or to anything in a cluster of our own.
std::optional<std::string> Leftover(const ClusterStatus& status, std::string_view stream,
                                    bool own_cluster) {
  if (!status.has_quorum || std::ranges::count(status.buffers, stream, &BufferStatus::stream) > 0) {
    return DescribeHoldUp(status, stream);
  }
  for (const NodeStatus& node : status.nodes) {
    if (!own_cluster || node.usage.memory_used + node.usage.flash_used == 0) continue;
    return fmt::format("node {} holds {} in memory and {} on flash", node.id,
                       FormatSize(node.usage.memory_used), FormatSize(node.usage.flash_used));
  }
  return std::nullopt;
}

class Supervisor {
 public:
  Supervisor(const Job& job, Hosts& hosts, const Supervision& supervision)
      : job_(job), board_(job.board), hosts_(hosts), supervision_(supervision), ranks_(job) {}
  ~Supervisor() { board_.Stop(); }

  Supervised Run(const std::vector<Process>& processes) {
    const Status ran = ranks_.Start(processes)
                           .map([&] { hosts_.Attach(board_); })
                           .and_then([&] { return StartWatching(); })
                           .and_then([&] { return AwaitEnd(); });
    if (!ran) return {.outcome = ran};

    Measurements measured{.faults = faults_, .refusals = board_.Get(kRefusals)};
    for (Step step = 0; step < job_.workload.steps; ++step) {
      measured.steps.push_back(board_.RecordOf(step));
    }
    const Status gathered = hosts_.Gather(measured.steps);
    if (!gathered || !watcher_) return {.outcome = gathered};
    const Status freed = AwaitFreeing().and_then([&] { return CheckNodes(); });
    measured.cluster = watcher_->figures();
    if (supervision_.testbed != nullptr) {
      std::uint64_t& peak = measured.cluster.node_peak_rss_bytes;
      peak = std::max(peak, supervision_.testbed->PeakRssBytes());
    }
    return {.outcome = freed, .measured = std::move(measured)};
  }

 private:
  Status StartWatching() {
    if (!supervision_.watches_cluster) return {};
    Result<Client> client =
        Client::Connect({.cluster_file = job_.cluster_file, .interrupted = [this] {
                           return launch::Interrupted() || board_.Stopped();
                         }});
    if (client) watcher_.emplace(*client, board_);
    const Result<ClusterStatus> baseline = client ? watcher_->Look() : Fail(client.error());
    if (launch::Interrupted()) return Fail(Code::kCancelled, "interrupted");
    if (!baseline)
      return Fail(Code::kSystem, "{}", board_.Failure().value_or(baseline.error().message));
    watching_ = std::jthread([this] { watcher_->Watch(supervision_.watch_interval); });
    if (std::ranges::any_of(job_.workload.events, &Event::HitsNode)) {
      faults_pending_ = true;
      injecting_ = std::jthread([this] { Inject(); });
    }
    return {};
  }

  void Inject() {
    auto faults = InjectNodeFaults(job_.workload, board_, *supervision_.testbed, *watcher_);
    if (!faults) return board_.Fail(faults.error().message);
    faults_ = *std::move(faults);
    faults_pending_ = false;
  }

  Status AwaitEnd() {
    const Progress progress(job_.workload.steps);
    const Duration limit = supervision_.patience + LongestPause(job_.workload);
    board_.Ready(1);
    std::uint64_t position = 0;
    Instant deadline = Clock::now() + limit;
    for (;;) {
      for (const Instant next = Clock::now() + kTick; Clock::now() < next;) hosts_.Poll(kTick);
      const bool busy = ranks_.Poll() || faults_pending_;
      if (Status healthy = CheckNodes(); !healthy) return healthy;
      if (auto failure = board_.Failure()) return Fail(Code::kSystem, "{}", *failure);
      if (!busy && board_.Get(kConsumed) == job_.workload.steps) return {};

      const std::uint64_t now = board_.Get(kReady) + board_.Get(kProduced) + board_.Get(kConsumed);
      if (std::exchange(position, now) != now) deadline = Clock::now() + limit;
      if (Status waiting = launch::KeepWaiting(deadline, "progress"); !waiting) {
        return launch::Interrupted() ? waiting : Fail(DescribeStandstill(limit));
      }
      progress.Show(board_);
    }
  }

  Error DescribeStandstill(Duration length) {
    std::string message = fmt::format("nothing has moved for {} s (see --patience), ", length / 1s);
    message += board_.Get(kReady) == 0 ? "and not all ranks have connected"
                                       : fmt::format("with {} steps put and {} read",
                                                     board_.Get(kProduced), board_.Get(kConsumed));
    if (watcher_) {
      const Result<ClusterStatus> status = watcher_->Look();
      message += ": " + (status ? DescribeHoldUp(*status, job_.stream) : status.error().message);
    }
    return {Code::kSystem, message};
  }

  Status AwaitFreeing() {
    const Instant deadline = Clock::now() + kFreeingLimit;
    for (;;) {
      const Result<ClusterStatus> status = watcher_->Look();
      const std::optional<std::string> leftover =
          status ? Leftover(*status, job_.stream, supervision_.testbed != nullptr)
                 : status.error().message;
      if (!leftover) return {};
      Status waiting =
          launch::KeepWaiting(deadline, "the cluster to free everything: " + *leftover);
      if (!waiting) return waiting;
      std::this_thread::sleep_for(kTick);
    }
  }

  [[nodiscard]] Status CheckNodes() const {
    return supervision_.testbed != nullptr ? supervision_.testbed->CheckNodes() : Status();
  }

  const Job& job_;
  const Board& board_;
  Hosts& hosts_;
  const Supervision& supervision_;
  RankProcesses ranks_;
  std::optional<Watcher> watcher_;
  std::vector<FaultRecord> faults_;  // The injecting thread's, while faults_pending_.
  std::atomic<bool> faults_pending_ = false;
  std::jthread watching_;
  std::jthread injecting_;
};

}  // namespace

Supervised Supervise(const Job& job, const std::vector<Process>& processes, Hosts& hosts,
                     const Supervision& supervision) {
  return Supervisor(job, hosts, supervision).Run(processes);
}

}  // namespace sluice::bench
