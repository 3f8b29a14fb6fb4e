#include "cluster/harness/flow_test.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <utility>

#include "base/codec.h"

namespace sluice::test {
namespace {

testing::AssertionResult Exited(const Outcome& outcome, int exit_code) {
  return testing::AssertionResult(outcome.exit_code == exit_code) << outcome;
}

}  // namespace

testing::AssertionResult Succeeded(const Outcome& outcome) { return Exited(outcome, 0); }
testing::AssertionResult WasKilled(const Outcome& outcome) {
  return Exited(outcome, 128 + SIGKILL);
}

void DropTheNextAnswer(const Reader& reader) {
  const Pending<OpenStep> unseen = reader.StartNext(kPatience);
  ASSERT_TRUE(Eventually([&] { return unseen.Done(); }));
}

void AwaitEarlierOpens(const Client& client) {
  const Reader reader = Must(client.OpenReader("never written", kGroup, 0));
  const Result<OpenStep> probe = Impatiently([&](Timeout moment) { return reader.Next(moment); });
  // The earlier ones may have filled the node's room for calls.
  EXPECT_TRUE(FailsWith(probe, Code::kNotYet) || FailsWith(probe, Code::kBackpressure));
}

void Corrupt(const std::filesystem::path& file, std::uint64_t offset) {
  constexpr std::string_view kDamage = "bit rot";
  // A node removes a file that it has just written, as soon as it finds that damaged.
  std::fstream stream(file, std::ios::in | std::ios::out | std::ios::binary | std::ios::ate);
  for (const std::streamoff size = stream.tellp(); std::cmp_less(offset + kDamage.size(), size);
       offset += 100'000) {
    stream.seekp(static_cast<std::streamoff>(offset)) << kDamage;
  }
}

std::optional<BufferStatus> FindBuffer(const ClusterStatus& status, const Flow& flow, Step step) {
  for (const BufferStatus& buffer : status.buffers) {
    if (buffer.stream == flow.stream() && buffer.step == step) return buffer;
  }
  return std::nullopt;
}

std::optional<NodeStatus> FindNode(const ClusterStatus& status, NodeId node) {
  const auto found = std::ranges::find(status.nodes, node, &NodeStatus::id);
  return found != status.nodes.end() ? std::optional(*found) : std::nullopt;
}

std::uint64_t Total(const ClusterStatus& status, std::uint64_t NodeUsage::*figure) {
  std::uint64_t total = 0;
  for (const NodeStatus& node : status.nodes) total += node.usage.*figure;
  return total;
}

std::unique_ptr<Traffic> FlowTest::StartTraffic(std::uint64_t step_bytes) {
  const FlowSpec spec{
      .stream = "traffic", .bytes = step_bytes, .producers = 3, .consumers = 2, .queue_limit = 3};
  return std::make_unique<Traffic>(Connect(), Connect(), spec);
}

std::unique_ptr<Process> FlowTest::StartRank(const FlowSpec& spec, Rank rank,
                                             std::vector<Action> actions) {
  const Bytes script = Encode(Script{cluster().cluster_file(), spec, rank, std::move(actions)});
  return std::make_unique<Process>(
      std::vector<std::string>{SLUICE_RANK_PROGRAM},
      std::string_view(reinterpret_cast<const char*>(script.data()), script.size()));
}

Outcome FlowTest::RunRank(const FlowSpec& spec, Rank rank, std::vector<Action> actions) {
  return StartRank(spec, rank, std::move(actions))->Wait();
}

BufferStatus FlowTest::BufferOf(const Flow& flow, Step step) {
  return FindBuffer(AwaitStatus("a quorum", &ClusterStatus::has_quorum), flow, step).value();
}

std::uint64_t FlowTest::TotalNow(std::uint64_t NodeUsage::*figure) {
  const auto all_answer = [this](const ClusterStatus& status) {
    return std::ranges::all_of(status.nodes, [this](const NodeStatus& node) {
      return node.up || !cluster().Pid(node.id);
    });
  };
  return Total(AwaitStatus("every running node's answer", all_answer), figure);
}

Step FlowTest::FillUp(Flow& flow, Step first, Duration grace) {
  using Clock = std::chrono::steady_clock;
  for (Step step = first;; ++step) {
    Must(flow.Declare(step));
    const Clock::time_point give_up_at = Clock::now() + grace;
    bool admitted = false;
    std::ignore = Eventually([&] {
      admitted = BufferOf(flow, step).state != BufferState::kWaiting;
      return admitted || Clock::now() >= give_up_at;
    });
    if (!admitted) return step;
    Must(flow.Produce(step));
  }
}

void FlowTest::AwaitBuffer(const Flow& flow, Step step, std::string_view what,
                           const std::function<bool(const BufferStatus&)>& holds) {
  AwaitStatus(fmt::format("step {} to be {}", step, what), [&](const ClusterStatus& status) {
    const std::optional<BufferStatus> buffer = FindBuffer(status, flow, step);
    return buffer && holds(*buffer);
  });
}

void FlowTest::AwaitState(const Flow& flow, Step step, BufferState state) {
  AwaitBuffer(flow, step, StateName(state),
              [&](const BufferStatus& buffer) { return buffer.state == state; });
}

void FlowTest::AwaitEvicted(const Flow& flow, Step step) {
  AwaitBuffer(flow, step, "only on flash", [](const BufferStatus& buffer) {
    return buffer.memory_bytes == 0 && buffer.flash_bytes > 0;
  });
}

void FlowTest::AwaitNode(NodeId node, NodeState state) {
  AwaitStatus(fmt::format("node {} to be {}", node, StateName(state)),
              [&](const ClusterStatus& status) {
                const std::optional<NodeStatus> found = FindNode(status, node);
                return status.has_quorum && (found ? found->state : NodeState::kRemoved) == state;
              });
}

void FlowTest::AwaitEmpty() {
  AwaitStatus("all room to come back", [](const ClusterStatus& status) {
    return status.is_protected && status.buffers.empty() &&
           Total(status, &NodeUsage::memory_used) + Total(status, &NodeUsage::flash_used) == 0;
  });
}

void FlowTest::Revive(NodeId node) {
  Must(cluster().Start(node));
  Must(cluster().WaitUntilReady());
  AwaitProtected();
}

void FlowTest::UpAcceptingLoss() {
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Start(node));
  const Client client = Connect();
  ASSERT_TRUE(Eventually([&] {
    const Result<ClusterStatus> status = client.GetStatus(kPatience);
    return status && status->awaiting.find("Mount them") != std::string::npos;
  }));
  Must(client.AcceptLoss(kPatience));
  Must(cluster().WaitUntilReady());
}

}  // namespace sluice::test
