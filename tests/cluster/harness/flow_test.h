// The fixture for tests that pass steps through real nodes.
#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <future>
#include <memory>
#include <optional>

#include "cluster/harness/flow.h"
#include "cluster/harness/script.h"
#include "cluster/harness/traffic.h"
#include "support/cluster_test.h"

namespace sluice::test {

#ifdef SLUICE_SANITIZED
inline constexpr bool kSanitized = true;
#else
inline constexpr bool kSanitized = false;
#endif

inline constexpr std::uint64_t kSmallestNode = 64 * kMiB;
inline constexpr Timeout kMoment = 300ms;

// What `call(timeout)` says to a caller who waits only a moment. On a starved machine no answer may
// come in that time, and then it is asked again.
template <class Call>
auto Impatiently(Call call) {
  std::optional<decltype(call(kMoment))> answer;
  std::ignore = Eventually([&] {
    answer = call(kMoment);
    return answer->has_value() || answer->error().code != Code::kUnavailable;
  });
  return std::move(*answer);
}

template <class Call>
[[nodiscard]] auto InBackground(Call call) {
  return std::async(std::launch::async, std::move(call));
}

[[nodiscard]] testing::AssertionResult Succeeded(const Outcome& outcome);
[[nodiscard]] testing::AssertionResult WasKilled(const Outcome& outcome);

// Lets a Next end, and never looks at its result.
void DropTheNextAnswer(const Reader& reader);

// Returns once the opens that the client has started are at its gateway. They share a connection
// with a later one, for a step that never comes, which this sees through.
void AwaitEarlierOpens(const Client& client);

// Overwrites a few bytes in every 100 kB of a file, from `offset` on.
void Corrupt(const std::filesystem::path& file, std::uint64_t offset);

[[nodiscard]] std::optional<BufferStatus> FindBuffer(const ClusterStatus& status, const Flow& flow,
                                                     Step step);
[[nodiscard]] std::optional<NodeStatus> FindNode(const ClusterStatus& status, NodeId node);
// The sum over the nodes that answered.
[[nodiscard]] std::uint64_t Total(const ClusterStatus& status, std::uint64_t NodeUsage::*figure);

class FlowTest : public ClusterTest {
 protected:
  // Each has a client of its own.
  [[nodiscard]] Flow NewFlow(FlowSpec spec = {}) { return {Connect(), std::move(spec)}; }
  [[nodiscard]] std::unique_ptr<Traffic> StartTraffic(std::uint64_t step_bytes = kMiB);

  // A rank in a child process.
  [[nodiscard]] std::unique_ptr<Process> StartRank(const FlowSpec& spec, Rank rank,
                                                   std::vector<Action> actions);
  [[nodiscard]] Outcome RunRank(const FlowSpec& spec, Rank rank, std::vector<Action> actions);

  [[nodiscard]] BufferStatus BufferOf(const Flow& flow, Step step);
  [[nodiscard]] std::uint64_t TotalNow(std::uint64_t NodeUsage::*figure);
  [[nodiscard]] NodeId nodes() { return cluster().options().nodes; }

  // Produces steps from `first` on, until one waits for room, and returns that one. With flash, a
  // step that waits is given `grace` for spilling to make its room.
  Step FillUp(Flow& flow, Step first = 0, Duration grace = {});

  void AwaitBuffer(const Flow& flow, Step step, std::string_view what,
                   const std::function<bool(const BufferStatus&)>& holds);
  void AwaitState(const Flow& flow, Step step, BufferState state);
  void AwaitEvicted(const Flow& flow, Step step);
  void AwaitNode(NodeId node, NodeState state);
  // Waits until no step is left, and every byte of memory and flash has come back.
  void AwaitEmpty();
  // Starts a node that is down, and waits until the cluster could lose another.
  void Revive(NodeId node);
  // Starts the nodes that are down, and gives up the folders for which the cluster must then wait.
  void UpAcceptingLoss();
};

}  // namespace sluice::test
