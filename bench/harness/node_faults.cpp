#include "harness/node_faults.h"

#include <future>

namespace sluice::bench {
namespace {

constexpr Duration kCuePoll = 200us;
constexpr Duration kStatusPoll = 50ms;
// A cluster that lost a node for good may be too small ever to be protected again.
constexpr std::chrono::nanoseconds kLastRecoveryLimit = 15s;

class Injector {
 public:
  Injector(const Workload& workload, const Board& board, Testbed& testbed, Watcher& watcher)
      : workload_(workload), board_(board), testbed_(testbed), watcher_(watcher) {}

  Result<FaultRecord> Inject(const Event& event, bool last) {
    const bool near = board_.Await(kProduced, [&] {
      return board_.Get(kReady) > 0 &&
             (board_.Get(kProduced) + 2 >= event.step || board_.Get(kAbsent) > 0);
    });
    const std::optional<NodeId> leader = FindLeader();
    if (!near || !leader || !AwaitCue(event)) return RunStopped();

    const NodeId node = event.node.value_or(*leader);
    FaultRecord record{.node = node, .led = node == *leader, .struck = board_.Now()};
    board_.Adjust(kFaulted, 1);
    const Status struck =
        event.action == Action::kSlowNode ? Slow(event, record) : Strike(event, record);
    if (!struck) return Fail(struck.error());
    if (!AwaitProtection(record, last && !event.length)) return RunStopped();
    board_.Adjust(kFaulted, -1);
    return record;
  }

 private:
  Status Strike(const Event& event, FaultRecord& record) {
    const NodeId node = record.node;
    Status struck =
        event.action == Action::kPauseNode ? testbed_.Pause(node) : testbed_.Kill(node, event.wipe);
    if (!struck || !event.length) return struck;
    const bool slept = board_.Sleep(*event.length);
    if (Status revived = testbed_.Revive(node); !revived) return revived;
    if (!slept) return RunStopped();
    record.revived = board_.Now();
    return {};
  }

  // A look at the status waits for the slow node, so the pauses have a thread of their own.
  Status Slow(const Event& event, FaultRecord& record) {
    std::future<Status> slowed =
        std::async(std::launch::async, [&, node = record.node] { return Throttle(event, node); });
    while (record.shunned == 0 && slowed.wait_for(kStatusPoll) != std::future_status::ready) {
      if (Shunned(record.node).value_or(false)) record.shunned = board_.Now();
    }
    if (Status status = slowed.get(); !status) return status;
    record.revived = board_.Now();
    while (record.shunned != 0 && Shunned(record.node).value_or(true)) {
      if (!Running()) return {};
      if (!board_.Sleep(kStatusPoll)) return RunStopped();
    }
    if (record.shunned != 0) record.taken_back = board_.Now();
    return {};
  }

  Status Throttle(const Event& event, NodeId node) {
    const Nanos end = board_.Now() + Duration(event.length.value()).count();
    while (board_.Now() < end && Running()) {
      if (Status paused = testbed_.Pause(node); !paused) return paused;
      const bool slept = board_.Sleep(event.pause);
      if (Status revived = testbed_.Revive(node); !revived) return revived;
      if (!slept || !board_.Sleep(event.run)) return RunStopped();
    }
    return {};
  }

  std::optional<bool> Shunned(NodeId id) {
    const ClusterStatus status = watcher_.Look().value_or(ClusterStatus());
    const auto node = std::ranges::find(status.nodes, id, &NodeStatus::id);
    if (node == status.nodes.end()) return std::nullopt;
    return node->ailment != Ailment::kNone;
  }

  [[nodiscard]] bool Running() const { return board_.Get(kConsumed) < workload_.steps; }

  std::optional<NodeId> FindLeader() {
    do {
      const ClusterStatus status = watcher_.Look().value_or(ClusterStatus());
      for (const NodeStatus& node : status.nodes) {
        if (node.leader && node.up && status.has_quorum) return node.id;
      }
    } while (board_.Sleep(kStatusPoll));
    return std::nullopt;
  }

  template <class Condition>
  [[nodiscard]] bool PollUntil(const Condition& holds) const {
    while (!holds()) {
      if (!board_.Sleep(kCuePoll)) return false;
    }
    return true;
  }

  // A phase is halfway when it has taken half as long as in the step before, or half of its ranks
  // are through.
  [[nodiscard]] bool AwaitCue(const Event& event) const {
    const Step step = event.step;
    if (event.during == Moment::kStart) {
      return PollUntil([&] { return board_.RecordOf(step).began != 0; });
    }
    const bool put = event.during == Moment::kPut;
    const auto began = put ? &StepRecord::put_began : &StepRecord::get_began;
    const auto ended = put ? &StepRecord::put_ended : &StepRecord::ended;
    return PollUntil([&] {
      if (board_.FinishedShare(put ? Side::kProducers : Side::kConsumers, step) >= 0.5) return true;
      const Nanos since = board_.RecordOf(step).*began;
      const StepRecord before = step > 0 ? board_.RecordOf(step - 1) : StepRecord();
      return since != 0 && board_.Now() - since >= (before.*ended - before.*began) / 2;
    });
  }

  [[nodiscard]] bool AwaitProtection(FaultRecord& record, bool optional) {
    Nanos busy_until = board_.Now();
    do {
      const ClusterStatus status = watcher_.Look().value_or(ClusterStatus());
      const auto node = std::ranges::find(status.nodes, record.node, &NodeStatus::id);
      const bool listed = node != status.nodes.end();
      const bool dead = listed && node->state == NodeState::kDead;
      if (dead && record.revived == 0 && record.declared_dead == 0) {
        record.declared_dead = board_.Now();
      }
      const bool back = listed && node->up && node->state == NodeState::kUp;
      if (status.is_protected && (record.revived != 0 ? back : dead)) {
        record.protected_again = board_.Now();
        return true;
      }
      if (Running()) busy_until = board_.Now();
      if (optional && board_.Now() - busy_until > kLastRecoveryLimit.count()) return true;
    } while (board_.Sleep(kStatusPoll));
    return false;
  }

  const Workload& workload_;
  const Board& board_;
  Testbed& testbed_;
  Watcher& watcher_;
};

}  // namespace

Result<std::vector<FaultRecord>> InjectNodeFaults(const Workload& workload, const Board& board,
                                                  Testbed& testbed, Watcher& watcher) {
  Injector injector(workload, board, testbed, watcher);
  std::vector<FaultRecord> records;
  auto left = std::ranges::count_if(workload.events, &Event::HitsNode);
  for (const Event& event : workload.events) {
    if (!event.HitsNode()) continue;
    const Result<FaultRecord> record = injector.Inject(event, --left == 0);
    if (!record) {
      return Fail(record.error().code, "{} at step {}: {}", ActionName(event.action), event.step,
                  record.error().message);
    }
    records.push_back(*record);
  }
  return records;
}

}  // namespace sluice::bench
